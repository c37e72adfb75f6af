# Exit 0 strands nothing that was published here

## The problem

On a build server, `publish` and then `run --exit-when-complete` both gave 0 within seconds, while headquarters had 0 to
61% of the version (3 of 3 runs). The finish line asked only whether this machine was up to date, and a publisher always
is. A server that was then discarded took the only copy along.

## The rule

`run --exit-when-complete` gives 0 only once each version and withdrawal that was published here, and still stands, is
verified on another machine's disk. It stays for as long as some machine is fetching or checking one. It gives 1, and
names the version, after 10 s if no machine that answers wants it, or after 2 minutes if those that do are held up.

## Options

| Evidence | Result |
|---|---|
| A neighbour's marks show every segment as held | Held means hashed in memory, and not yet synced or installed. It shows nothing of a laptop behind a relay that stores nothing. Not built |
| A new note between neighbours, which relays pass on | A second way to carry what cards carry already. Not built |
| A record that the version was once handed over | That machine may have been wiped since. Not built |
| **The signed cards of the fleet's view** | Chosen. A card says "verified" only after the final check, crosses relays, and needs no change to the wire |

The peer watches the fleet only while something is missing, so a laptop that has published nothing never does. It takes
one of the eight places for watchers. If it gets none, it gives 1.

## Details that mattered

- The records of publications are read on another thread. A head that the peer has met since the last reading may be
  this machine's own, so it holds the finish line up for that one tick.
- A card has no room for every bundle. For the rest it vouches by its list, which a relay or a machine with `--only` has
  too. So that counts only from a machine for which the version is the current one.
- A card calls an untrusted version verified. That does not count.
- A laptop that leaves as soon as it is complete still counts, by its parting card.

## The cost

A publisher that finds nobody used to take its own word and give 0. It now gives 1, even if the fleet got the version
in an earlier run. One test asserted that 0, and no longer does. A trial needs one of its own machines, and a withdrawal
one that takes that bundle. No code was deleted.
