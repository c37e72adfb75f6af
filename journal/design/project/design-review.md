# A review of the design before the first release

A model that had written none of the code reviewed `src/` for one-way dependencies, one job to a file, dead code,
repeated logic and unexplained constants. It read all of `base`, `swarm` and `node`, nearly all of `membership` and
`census`, and the main files of `code`, `console`, `link`, `host`, `store`, `rate` and `cli`. The rest had only the
mechanical checks below.

Each restructuring was checked on ten small simulated scenarios: flat at two rates, sites with and without labels, orbit,
upsets with and without payloads, chain, radio and an update. Every figure but the machine's own stayed the same, down
to each host's row. None of the ten has a liar or an exempt site; those paths rest on the tests.

## Findings

| Question | Finding |
|---|---|
| Do dependencies point one way? | Yes, and a test holds them to it |
| Can a newcomer follow a packet? | From the socket to the decoder, yes. The page left out how a request crosses to the store's thread, and gave the whole sending side one sentence. Both are now there |
| One job to a file? | Not in `planner.cpp` (whom to ask, and how much) or `server.cpp` (asks, reads, turns, pacing and mixing) |
| Dead code | Two accessors. cppcheck was no use: it gives up on files with `1s` or `10ms`, and then calls whatever those use unused. What worked was `-O0 -fkeep-inline-functions` with `--gc-sections`, and comparing the libraries' symbols with the program's |
| Repeated logic | A text search for runs of four lines found only boilerplate. Reading found five pairs, listed below |
| Needless options | None in `run`, `fleet`, `export` or `import` |

## What changed

- `Selector` left `Planner`. `duties.cpp` and `Transmitter` left `Server`, so that duties now mirror orders.
- The longest functions were split: `Receiver::review` and `on_data`, `Server::serve`, `Picker::whole` and `unfinished`,
  `estimate_orders`, `Membership::fill` and `Solver::solve_group`. The picker's bit-sliced counters became a named type.
- Written once now: the random draw (`Bitmap::draw`), discarding a spoilt piece, and finding a duty, an order, or what a
  neighbour was told.
- A round of planning reviewed every parent twice. The second pass could do only one thing: end the order of an
  unfinished holder whose piece had just got a helper. Now just that is done, and only after such help.
- The server looked up each child by its connection at every turn, and the reporter worked out each deadline twice.

Together these took the simulator's processor time from a median of 5.8 s (5.1 to 7.7) to 5.0 s (4.6 to 6.5), over seven
alternating runs of `flat.toml` with 40 peers, 32 MB and 10 Mbit/s on one thread. The machine was overloaded, and two of the
seven pairs went the other way. It was not measured on real sockets.

## Four changes of behaviour

The first showed when two expressions for one rate were merged. The audit found the others.

- **With `--exempt-site`,** a peer told children in its own site that they would get at most `--up`.
- **A false go.** A machine whose state folder was wiped had two rows, and both counted. Now, of the rows with one name and
  site, only those that are heard now count, or else the latest. So machines that really share a name count only while
  they run, which errs towards no-go. Requiring every live peer to be verified was the other choice. It would not have
  helped when the missing machine was never on, and it would end `--expect` as "at least". Still counted twice: a new key with
  a new name or site, and a killed peer for the few seconds until its parent in the tree notices.
- **A download that could not get its index** never counted as stuck. It now does after 10 s.
- **An honest parent was named** for refusals in the moments before it noticed that its file had been replaced. Naming now waits
  3 s from the first failure, and withdrawing an offer clears the count. A liar can use that to stay unnamed, as it could
  already by sending one packet. It is avoided all the same.

## What was left, and why

- `estimate_orders` still runs twice a round. The first result steers the new orders, and the second splits needs by the
  new grants. It is about 1% of the simulator's time.
- Most of the planner's thresholds now have a name and a purpose, but no sweep of their values is on record, so their
  comments claim none. Many short waits of the form "1 s and two round trips" stay where they are used.
- The parts of `swarm` share one open `State`. Hiding its fields would add accessors and remove no coupling.
- `store::Download` takes requests, commits, checks and installs. Its order of syncs carries the promises, and is easiest
  to check in one file. Only the reckoning of free space, which has no part in that order, moved out, to `store::Room`.
- `Download` and `Source` each withdraw `complete` and call the patrol, in two or three lines. They differ in what they
  save and announce, so a shared part would need a switch for each line.
- `field::times` and the decoder's `memory_bytes` serve only tests and benchmarks.
- `swarm` and `store` each have a `Server`, and `swarm` and `census` each an `Offer` and a `Report`. Renaming them would
  touch the format pages for little.

## A last reading

A reviewer who had not written them read every file of `node`, `census`, `console`, `cli`, `link`, `crypto`, `host`,
`swarm` and `membership`. Six audits under load had passed this code. The reading still found six faults, all in what an
operator is told, and none in the bytes delivered. They need many bundles, or a slow first exchange, or a wrong date,
which no scenario had.

| Fault | Now |
|---|---|
| A card holds about 30 bundles, and dropped the one updated last. Every peer dropped it, so nobody seemed to lack it: a false go | One byte says that a bundle is left out, which prevents a go |
| `fleet --wait` read the state folder once, and missed a version published during the wait: a false go | It reads it again before a go |
| `--exit-when-complete` exited with 0 and an old version, in 10 of 10 runs with 24 bundles at 600 ms | It listens until each bundle has been named |
| Other users could read the hook's records | Private |
| The page passed over a malformed query | 400 |
| With the watcher's date set back, a saved "verified" beat a keeper's card from a later run that had lost the copy | Below |

For the last, two designs were built.

| Design | Result |
|---|---|
| Save the runs that the watcher has heard to be earlier, and let any other run deny a saved copy (66c928a) | It needed nothing of the peers. The audit found a false go and a lasting false no-go in it, both with right clocks, which is worse than the fault it mended |
| Each peer counts its starts, and its card carries the count (chosen) | One small write at each start. A count runs backward with a restored backup, so it is not trusted alone: where it and the calendar disagree, only copies that both runs have count. (At first the run that claimed less was believed, and the count broke ties: the audit restored a backup and got a false go.) With right clocks and no backup they always agree, so nothing changes there |

The count had been weighed first, and put aside for its write and its weakness to backups. The mistake was to look for one
source of order that is always right, where two that fail for different reasons will do.
