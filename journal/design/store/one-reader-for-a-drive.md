# One reader says what a drive shows

**The problem.** The peer, `status`, `verify` and `export` each had their own idea of whether `OUT/NAME` is the version on record. The peer let a later folder pass for an earlier version, and
two of the commands did not look.

**The rule.** A version folder's name has the start of its version's id. `records::check_shows` fails for any other id, earlier or later, and all four ask it.
The peer then adopts the drive's version if that counts on this machine, and otherwise shows its own again. A command says that it is not complete.

| Option | Why it lost |
|---|---|
| Let a later folder pass, so that no older tree is shown | A trial for others, or a version by an unknown key, then passes under a go |
| Let `export` write the drive's version | It has no checked record of it. One run of the peer gives it one |
| Ask inside `read_report` | `status` and `fleet` would hang with a share |
