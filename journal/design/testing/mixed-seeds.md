# Mixed seeds

Thefts, relays, broadcasts, patches, rollbacks and clean stops arose in the fault suite only when named, so they met few other faults.
The [mixed seeds](../../../docs/fault-suite.md#mixed-seeds) draw them together. The existing seeds were left alone: the histories of 24 of them,
plain and with `stolen_key`, `going_back` and `short_runs`, were the same byte for byte before and after the first form was added.

## What they found

| Find | Where it is told |
|---|---|
| A broadcaster crashed at a correction, in 2 of the first 31 seeds that had a broadcast. Two rounds shared one stock, and one forgot a segment that the other was sending | Fixed in `src/cast/` |
| A peer fell back on an older version, which was then blocked, and never tried the newest again | Fixed in `src/node/targets.cpp` |
| Writes that a killed peer had not recorded kept a version out of a disk that had room for it | [Its own page](../../bugs/bug-new-unrecorded-writes-take-the-room.md) |
| A killed publisher stopped serving the version for the rest during a trial | [Its own page](../../bugs/bug-new-publisher-hides-the-version-for-the-rest.md) |
| A new way of dropping records at `withdraw` left an empty ledger after a power cut | Fixed in `src/publish/publish.cpp` |
| The loss of a withdrawn, unfinished version was blamed on the limit of four | The reason is now true |
| The manual said that records need 3% of a version. They also need a quarter of its first 4 MiB | The manual now says so |

## Failures that were the suite's own

Of the first 200 seeds, 38 failed. Most were these:

- The model's room left out that quarter, and the ledgers, which grow to 256 KiB each.
- Without leases a replaced version stays until the machine restarts, as the manual says. So tight disks have leases.
- The checker ordered a thief's versions by number, and wanted an untrusted version served. For a bundle that a thief has signed it now checks only the end.
- It allowed making room only after a write had failed, and it ran `status` between the store's announcement of a loss and the peer's.
- It gave a fresh store 300 ms of silence, and one that first removes withdrawn files takes longer.
- A bundle of a megabyte is read in one call, which outlasts a short run, so of two copies only one had its turn. That is from reading
  the code. It was not tried with large bundles on real processes, so a stall of several bundles under short runs is not ruled out.
- A rollback of several trials signs several versions, and the model was told only of the last.

## Listeners that no program could feed

A one-way site gets bundles only by the broadcast, which is UDP and arrives by a laptop's first uplink. Nothing leaves the site, so no stream can be dialled, and the simulator's
second uplink leads into the same one-way link. A laptop with no UDP exchanges datagrams only with others that have none. Some seeds took UDP or that uplink from a listener for good,
so that no datagram of any holder could reach it: 256, 309, 7086, 8334, 31297, 31694, 31837, 41116 and 41227.

Those two cuts now end with the calm, and only at a one-way site. No die is thrown otherwise, so every seed is the same up to its calm. The listener must still finish, now after
an outage of its broadcast, and all nine do. An uplink that is dead only outwards stays dead. The other way, to let TCP or the second uplink leave the site, would have fed the whole
camp without its broadcast.

That was too much for 31297, where [a member of the site could have fed the listener](../../bugs/lost-member-is-not-sought-by-another-uplink.md). So the uplink now comes back only if
nobody in the camp has one, or if its members have never met.

## Aged seeds

`--aged` has dice of its own, so the plain mixed seeds are as they were. Slow disks and settings were in those already, but no more than four bundles and eight settings.

- A seed costs 10 to 100 s, mostly because the checker runs `status` and `verify` for each report, and those check every signature of the past.
- The bundles are far below the peer's budget of memory. So the bound goes by the bundles, and can show only a leak or a copy for each child. Benchmarks must show the rest.
- In the first form, a past bundle that was published again after a harm grew to the size of the main one, which was not meant. Of 24 seeds, one then had 40 bundles with about 4 MB on
  one lossy channel in 256-byte symbols, and was still moving at about 4 kB/s when its 15 minutes ended. That crawl was not traced. The past was then shrunk, and has since been given that size again.

## On b96d476

Seeds 16, 17 and 21 of the first 40 fail there, each with a machine that never finishes. They were not traced.

## Still failing

| Fresh seeds | Build | Failed |
|---|---|---|
| 600 from 51001 | 6335d834 | 6 |
| 700 from 52001, and 700 from 53001 | While relaying was being added | 4 and 9, mostly progress that a twin had borrowed |
| 600 from 54001 | 4161adff | 0 |
| 900 from 55001 | About ae89af69 | 2 |
| 400 from 57001 | 485d239e | 0 |
| About 400 from 58001 | 67bdf024 | 5 |
| 40 aged ones from 101 | About ae89af69 | 0 |

These failed then. 55642 and 58118, which waited for room, have been mended since.

- 58401 waits for room on a tight disk. Untraced.
- 58053 and 58263 have a theft, and end with a laptop to which no data can get. 58007 ends with a bundle that is blocked, on FAT. Untraced.
- In 53461 a publisher keeps the snapshot of a rollback that lost to a withdrawal.
- In 55561 a publisher ends with the right files, under another number than the model's.

In about one seed of 2,000, a publisher withdraws a bundle while its peer is copying a version from the snapshot. The peer then announces
that saved data "was damaged or missing". That version has been withdrawn, so only the reason is wrong.

## Four failures that were the suite's own

| Seed | What it called a fault | The check now |
|---|---|---|
| 92620 | Packets were moved to a correction, and not copied. 1,045 kB were free, for a version of 803 kB and a log of 473 kB | A move is needless only if the version and the copy both fit |
| 91780 | A power cut came while a thief's version lost its name, and left a link that led nowhere | Such a link counts as no files, for a bundle that a thief has signed |
| 95010 | A thief's withdrawal removed a version with a higher number, which was signed with no word of it | That version too may be lost, once |
| 120013 | A peer that had lost its records could not tell whose files its seed had, and prevented a go | The operator deletes such a seed, as the message asks, whichever bundle it holds up |

A second reader agreed that those checks, and the room of 55642, had been wrong. But four of the five changes excused more than their seeds needed.

| Seed | It also excused | Now |
|---|---|---|
| 92620 | Room for packets that the successor cannot use, and for a quarter of the version twice | Only shared segments count, and the quarter once |
| 95010 | A version that names the thief's withdrawal, though its floor is lower | That one may not be lost |
| 120013 | A sound seed that is taken for another bundle's, which is a known false alarm | The seed's own bundle must have been withdrawn |
| 55642 | A file of pages of any size | No more than the true index counts |

All five seeds still pass, and are pinned.

Seed 123010 stopped at the simulator's trap for 0 / 0, in `Path::compare`. The value would have been dropped at the next packet. It no longer arises.
