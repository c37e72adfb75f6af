# Where an update and a `publish` spend their time

All figures are of real programs on three cores of a busy machine, with ext4. Wall times are noisy there, so compare the processor's. Files of 1 kB lie 250 to a folder.

## The table of goals

"Before" is e70d9b1f. Each figure is of one run unless it gives a range.

| Case | Floor | Before | After | Goal |
|---|---|--:|--:|--:|
| `import` of 50 kB added to 66,000 files | 1.4 s for `cp -al` | 5.7 s | 5.1 to 5.5 s on a busier machine, where the commit before took 6.1 to 8.2 | 3 s. **Missed** |
| The same in a million files: the peer's processor time until `complete`, and memory | 20 s, from that `cp -al` | 109 s, 284 MB | 85 s, 306 MB | 30 s, 256 MB. **Missed** |
| `publish` of that | 2.6 s of processor time for two looks | 28.5 s beside other work, with 27 s of processor time | 15.5 and 16.2 s alone, with 31 s of processor time. 24 s beside other work | 20 s |
| First delivery of a million files at 100 Mbit/s | 80 s | 75 s of processor time. Its wall time was spoilt by other work | 93 s, or 1.16 times, with 66 s of processor time | 1.4 |
| First `publish` of 3 GB that does not shrink: processor time over that of SHA-256 | 1 | 7.5 | 4.6, with BLAKE3's gain and the sample's cost | 2.5. **Missed** |
| Bytes written for each one received at 1 Mbit/s, with 30% loss | 1 | 1.23 from a lone source | Not changed. A swarm saves more packets, and its 2.33 was not measured again | 2.1 |
| 100 bundles of 100 kB on a mock hard disk | 5.5 s for the link | Not run | 19 s | 15 s. **Missed** |

12 GB were not run. At these rates, three cores would take 33 s to `publish` them and 10 s to check a seed, against about 50 and 34.
Of a first `publish` now, the chunks' SHA-256 takes 17%, cutting chunks twice 17%, and the two searches for secrets 29%.

## An update, for each file

A profile of the peer's update of 66,000 files gave 73 µs and 52 system calls for each, in eight passes.

| Pass | Share | What it promises |
|---|--:|---|
| Linking | 27% | The old tree stays whole, and no database or open file is shared |
| The last look | 15% | Modes, dates and writers are right at the switch |
| Listing the old tree | 13% | A user's files are named, and its room is known |
| Reading back | 12% | `complete` rests on every byte |
| Who may read, twice | 11% | A file that was closed stays closed |
| Seeking databases | 9% | An old SQLite loses no rows |
| The first watch | 8% | Nothing changed during the switch |
| The first survey | 4% | Every name exists |

**No pass stands out, and each is a promise.** That is what stands in the way: linking, reading back and two looks alone are over the goal of 30 µs here.

With a million files, 52% of the samples were in the kernel's look-up of names. This guest has 131,072 buckets for 3.6 million names, and Linux gives a laptop with 4 GB four times as many, so that share is partly the machine's.

## What each change gains by itself

| Change | Gain |
|---|---|
| Name files from an open folder, within a `disk::Pass` | A look among a million files costs 1.3 µs, against 2.4. `import` of an update to 66,000 files took 5.0 to 5.3 s of processor time, against 6.0 to 7.1, in three pairs |
| Try a sample before packing a long segment | `publish` of 3 GB that does not shrink took 14.3 and 15.1 s of processor time, against 21.7 and 21.8 |
| Read several runs at once in the check of a whole copy | `--seed-from` of 3 GB took 2.5 and 2.6 s, against 6.0 and 8.5. The publisher's own check took 1.7 and 1.8 s, against 2.9 twice. It takes 30 MB more meanwhile |
| Scan folders, and read access lists, side by side | With the sample and BLAKE3, `publish` of an update to 66,000 files took 0.9 s against 1.5, in one pair. The processor's time is the same |
| Survey a staged tree every 4 ms for each file, and not every 0.2 | Those surveys were 6% of a laptop's processor time with 10,000 files at 400 Mbit/s, by a profile. One in twenty is left |

**The sample** is 64 pieces of 8 kB at uneven places, and only segments of over 1 MB are sampled. By arithmetic, one that would just save its sixteenth in scattered places is missed once in sixty times.
Half as many pieces would save the publisher 4% more, and miss one in eight. Every laptop pays for a miss, so that lost.

**The parallel check** doubles its width only while the disk gives over 200 MB/s, or 10,000 files a second, since several readers would make a hard disk seek. It stays out of a download, whose cores are needed.
`import` has no real clock, so it always widens, as `verify` does. That has not been measured on a hard disk.

**Its width is at most four.** At 16, `test_memory_does_not_grow_with_the_bundle` failed on 32 cores. Each run takes two buffers of 2 MiB, and each step's new threads left aligned holes in the heap. The aligned buffer now has a mapping of its own.
Also, the limit of one `malloc` arena was set after the first threads had started, so a second arena held 28 to 35 MB. The table gives the growth of peak memory from a bundle of 40 MB to one of 400, in MB, with five pairs running at once on a busy machine.

| Build | Runs | Source | Peer |
|---|---|---|---|
| Before the parallel check | 10 | 28 to 39 | 52 to 104 |
| Width 16 | 10 | 34 to 125 | 89 to 123 |
| Width 4, own mapping | 10 | 32 to 57 | 63 to 91 |
| And one arena | 10 | 34 to 54 | 55 to 89 |

With its own mapping alone, width 16 left the source at 85 to 112 MB, and width 8 at 66 to 87. What the narrower check costs in time on more than four cores has not been measured.
The rest of the peer's growth is the assembler's budget of 96 MiB, for open pieces and for those that await the disk. That still fails the test on a busy machine: 3 of 15 runs grew by 102 to 109 MB. To lower the budget would change the protocol's timing.
`fewer-packets-ahead.patch` asks for less ahead above a gigabit. The peer grew by 52 to 123 MB with it (median 54, 9 runs) and by 61 to 114 without (median 97, 6 runs). It bounds nothing, so it was not kept.

## What failed, and wrong guesses

| Idea | Outcome |
|---|---|
| Batches of 128 MB in `publish`, so that threads wait less for each other | 7.9 and 8.0 s against 8.2 and 8.9, for 100 MB more memory. Not kept. Three cores are busy for only 60% of that time, and why is not known |
| Keep open folders across calls, with no scope | Not built. The look for a drive that has been unmounted would then be answered by the drive itself |
| Remember each device's type, to spare five `statfs` for each file | Not built. They are dear only with many processors |
| Skip shared files in the search for databases | Not built. It saves about 4%, by the cost of the calls |
| Drop the note of the installed head, one of five small files of each version | Not built. 100 bundles on a hard disk are bound by 991 seeks and 332 flushes, and it is the second copy of what names the drive's version |

## The store has not become smaller

`duplicates` finds no repeated logic in it, but for the declarations of the file system's interface, and a search for unused functions found one. All checks of content already go through
`inspect::read_back`, and all of names through `inspect::Survey`. What is left of the reviewed plan deletes behaviour: tight disks, former folders, closed files and old databases. None of that was given up.
