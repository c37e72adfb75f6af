# Carrying and applying patches

## Problem

With 500 rows changed in a database of 20 MB, reuse of chunks sent 2 MB, where a patch is 37 kB. A patch has to reach every laptop through
sites and casts, survive power cuts, and never put a wrong byte in a version or cost a laptop more than it would pay without one.

## How it travels

| Option | For | Against |
|---|---|---|
| A hidden bundle, through the keeper | No new class in the store | It would be installed, watched, listed and verified, and each of those needs an exception |
| **A small class of its own, and a slot like any version's** | The swarm, sites and casts need not know of it. It hands the keeper checked segments, as the network does, so the installer did not change | A second, simpler way of saving segments |

A laptop that is further behind takes a chain of patches, since every holder has each step, while a direct patch would be at the
publisher alone. The versions between exist only in a scratch file. These two choices were reasoned, not measured.

## What it may cost

A laptop fetches the tables, checks its copy, and only then asks for the records that can succeed. Simulated, with 3 MB in four files
(`tests/sim/patches_test.cpp`, at a first draft of its edits):

| Laptop | Bytes received, over those without patches |
|---|--:|
| Sound | 0.022 |
| No copy | 1.000 |
| Decayed in one place, and all over | 0.69, 1.003 |
| Five behind, with small and with large patches | 0.13, 1.000 |
| Five behind, with patches that undo each other | 1.08 |

The last row is a limit. Learning that a chain does not pay costs its heads, indexes and tables, about 6 kB for each patch, and that update was only 400 kB.
The first design also fetched records on trust, up to 4% of what the patches claimed to spare. For such a chain that claim has no relation to
the real cost, so only a single patch is now trusted, and only for 4% of what this laptop lacks.

## Where the seconds went

The link bed's `update`, and its `teams` with 400 MB in 2,000 files and 5% changed, cut down to one team. All hosts shared four cores of a busy
machine, and each figure is one run. Their content is random, so a patch spares only 3% of the bytes. What it saves is the lists of chunks and the search.

| State | `update`, s (bound 23.2) | `teams`, s (bound 10.7) |
|---|--:|--:|
| First port | over 75 † | 52.6 † |
| The version waits for a patch that is made quickly | 42.8 | 51.6 † |
| The patch is weighed and fetched while files are linked, the gateway stays in office meanwhile, and it is elected afresh | 39.8 | 30.1 |

† Other tests ran on those cores, so these overstate the gain. Work on rate control, casts and hashing landed between the rows too.

- **The patch came a second late, and was declined.** We had reasoned that nobody should wait for a patch. But by then segments were under way, which outweighed
  3%, and the whole fleet searched for chunks. `publish` now holds a large version back while the patch keeps ahead of 40 MB/s, for at most 8 s. A flag in the head that
  promises a patch was not built: the patch's own index takes as many round trips as the version's, so releasing the version early gains nothing.
- **The link stood idle while a laptop linked its old files,** for 3 s on those cores. Which segments no local copy holds is known as soon as the index is, so the patch is
  weighed then. A version whose segments repeat each other still waits for its plan.
- **A gateway that wanted nothing for a moment left office.** One team then had no data for 9 s, and a laptop took over.
- **A laptop on the radio was elected over the wired box,** so the patch crossed the channel twice. Members remembered their last 1,000 packets, which were those of the
  previous version. They now forget them. Simulated with 12 MB and 40% changed, 12 seeds: 8.6 to 21.3 s with a median of 11.9, then 8.7 to 10.5 with a median of 9.0.
- **A site split.** Twelve members priced the segments at 4.985 MB and declined a patch of 4.959. One, which asked before its plan was made, priced them at 5.072 and accepted. It ignored
  the cast and finished at 18.3 s in place of 8. All members now pass one test, on the heads, and their own sums overrule it only beyond 4%.

Of the last row's 30.1 s, `publish` took about 4.5, the network 17.5, and the last 4 to 8 were the hosts' final checks beside the bed's own hashing. One laptop alone, on a real disk,
finishes within half a second of its last write, and uses 3 core-seconds and 20 MB more memory. Into each clinic of `update` came 1.16 times the new bytes.

## What the checks found

| Found by | Fault | Now |
|---|---|---|
| The fault suite, and a system test | The disk lost a patched segment, whose list of chunks had been dropped as needless. The laptop waited for that list for ever | It does without the list |
| A simulated outage | A holder that was cut off counted as dependable again from time to time, and each return to its patch cost 10 s | A silent neighbour is no holder |
| Eight restarted laptops that had lost a file | A repair began on a small estimate, found 8 MB missing, and fetched a file that the update replaced. Five links carried 2.2 copies | A repair ends once it passes 4% of the update: 1.1 to 1.2 |

## On a stick

An update could have been the default wherever the stick has an earlier export. But a script that then deletes the older folder would send a useless stick
into the field. So a plain `export` writes an update only when the whole version does not fit. Import leaves the applying to the store. That needs no second
applier, and the machine then has the patch to serve to its site.

## Not built

Segments that a patch leaves out are fetched after it, not beside it. A relay does not fetch a patch only to pass it on. A broadcast carries no patches.
