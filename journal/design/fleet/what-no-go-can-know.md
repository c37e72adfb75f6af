# What no go can know

Each case is two fleets that give a watcher the same messages and the same question. One deserves a go. So a program either errs in one, or refuses both.

| The go is wrong if | The fleet that looks the same | To refuse both would end |
|---|---|---|
| A laptop went off with all who knew it, and `--expect` leaves it out | One that never had that laptop | The head count. A roster names it as missing |
| With `--site`, `--expect` is as much too low as there are unready laptops with another spelling | One where that label is another site | Judging one site while others are not ready. A roster of that site has no such gap |
| A laptop was restored from a backup while off, and has not started since | One whose laptop was left alone | Counting machines that are off, which `--live` does on request |
| Two clones have never been on together | One laptop that was restored from a backup of itself | Restores |
| A cut-off camp has the only publisher, or all first contacts | One whose other machines are off | Every go while any machine is off |

One low number does show: more machines have the site's label than were expected. It then confirms nothing, and the verdict is UNCONFIRMED.
