# Making the loosened tests strict again

[An outside reading](checking-the-frozen-formats.md#changed-tests) found several tests looser than at 5a6e004d. This is what became of each, what
the thread sanitizer saw, and how much room the tests have that were said to pass by luck.

## The office that did not leave

A mixed seed may switch its first publisher off for good, once the others hold every version between them. That had stopped in seeds with settings to clear.

| Build | Seeds of 1 to 100 in which it leaves |
|---|---|
| 5a6e004d | 26 |
| b0f73029 | 19 |
| Now | 28 |

It now leaves once one other machine has the same trust records, byte for byte. A first attempt compared pointers, so it never left in those seeds,
and the tests passed. Only counting showed that.

It also waited for the machines that have no metered uplink. It now goes by all machines, as it did. If only metered ones hold a version, their marks are taken
off, since a metered link carries nothing for other sites. None of those 100 seeds needed that.

Seed 60 failed, at b0f73029 too. I first suspected a patch that never came. In fact a laptop with no UDP lost each TCP connection within a second.
The simulator gave a dialled stream and a caller's stream the same way. So a first contact that had once dialled that laptop by TCP took the
laptop's streams for its own leftovers, and closed them. The real program gives each caller a way of its own, and now the simulator does. CI runs that seed.

## The room on exFAT

The strict form failed 1 run of 80 here. Its log shows the cause. A write past the end of a file also takes the gap before it, but the version's share
fell only by the segment's own bytes. Until its next commit the share could exceed the free space, and the other bundle then refused it and took its room.

| Option | Why not |
|---|---|
| Charge the gap before each write | It costs a look at the file, and is wrong on NTFS, which has holes |
| Renew the share after each write | The other bundle's thread can come between |
| A share that has written since its renewal outlasts 12 judgements by others | Chosen. The writer checks itself before each write anyway, and an idle one still yields after a few seconds |

The strict form then passed 128 runs of 128, which alone says little. `Rooms.AVersionKeepsItsRoom…` fails without the change every time.

## What stays looser

| Test | Now | Cause |
|---|---|---|
| `NarrowPath`, narrow from the start | Its three seeds have their limit of 1.3 again | |
| `NarrowPath`, narrowing under way | That limit is an expected failure. Twenty seeds give 1.17 to 1.40, and three exceed it | Nothing arrives for 2 to 4 s while the sender finds out. The slow seeds then spend up to 6 s at a third of the rate, which fits open segments that are finished in slices |
| A slow listener logs under a quarter | An expected failure beside the limit of 0.36. Twelve seeds give 0.20 to 0.30 | About half of it is logged in the 6 s after it first falls behind |
| Five crowds under sanitizers | Still left out. Four of them ran there at 5a6e004d | They would take 42 to 73 core-minutes, a tenth of CI. They run without sanitizers, and a smaller crowd runs with them |

## Narrow casts, served files and settings

Only 3 of 110 mixed seeds had a narrow cast. From seed 200,000 on, every one has. Eleven of the first twelve passed. The twelfth had a camp that only
listens, and so met the known issue that a one-way broadcast has one size. Those seeds now have no such camp.

The audit now also asks for private and withdrawn files. In three sieges and three workdays, it asked 40 times for a private bundle and 41 times after a
withdrawal, and got nothing that it should not. `kestrel set` has a test across two NATs at 30% loss.

A later workday failed `sticks_carry_versions`, and the checker was wrong. Since 20da8397, an import of the installed version gives 1 if the machine knows of a later one.
The checker now demands that.

## The thread sanitizer

It reported nothing on the real program at b0f73029, held to three cores. A planted race in a small program was reported with the same settings.

| What ran | |
|---|---|
| 201 system tests | Delivery, casts, broadcasts, relays, TCP, uplinks, narrow paths, updates, patches, hooks, settings, pushes, served files and the page |
| Three sieges and three workdays | 126 kills and stops, 33 pauses, 72 publications and 121 downloads |
| Three runs of `kestrel demo` | 300 MB with no cap, 150 MB at 300 Mbit/s and 30% loss, and 100 MB by a cast. The processors were the limit |

One workday failed `complete_is_right`. The recorder read a `complete` 4.5 s late, behind a slow `publish`, and found no name. By the peer's own clock that
was the moment of the next switch, in which a folder with a database has none.

At 92a8c91c, `host_test` and 201 system tests from all over the suite passed with no report. Twelve others never reached the call at which a preloaded library
was to hold them, and one lacked `kestrel-sim`. Those pass without the sanitizer, so races at those held moments are unchecked.
At 9d2bc8ce there was again no report from `host_test`, 151 system tests, a storm, a siege and the three demos. `store_test` was not run under it.

## Margins

Each test ran with other seeds, at c5ad647e or just before.

| Test | Limit | Seen | Verdict |
|---|---|---|---|
| `Reach.ASourcesControlTraffic…` | 2.75 MB | 2.61 to 2.67 in 8 seeds | Close, but steady |
| `SmallUp.HoldsForASource…` | 1.02 times the cap | At most 1.004 in 8 | Sound |
| `Pollution.ByOneMemberInTwenty…` | 1.5 | At most 1.31 in 6 seeds of 4 lies | Sound |
| `test_memory_does_not_grow…` | 100 MB more | 59 to 77 for the source, and 31 to 46 for the peer, in 3 runs | Sound on three cores |
| `Urgent.GoesFirstThroughAGateway…` | 1.25 | 1.08 to 1.27. **One set of seeds in 8 fails** | It divides two runs of 6 to 12 s, and each varies by more than the margin. Not traced further |
| `Broadcast.OfMoreThanFits…` | 566 s | 525 to 578. **One seed in 8 fails** | See below |

The broadcast's tail is not from its power cut. With no cut, half of the segments are done at 450 s, and the last at 497 to 567 s. A listener cannot ask, so
the unluckiest of some thousand groups probably sets the end. I did not verify that.
