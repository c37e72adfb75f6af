# Caveats and defaults

## Problem

A warning is no fix for a default that gives a wrong answer, loses data or leaks. Before the first release, every caveat
in the README, the operator's pages, `--help` and `packaging/` was read against the code, with the comments of
`src/store`, `src/release` and `src/cli`. Other pages and comments were searched for warnings. The program was also used
as a newcomer would, as a user other than root, on loopback.

## Defaults that were wrong

Each has a test through the real binary that failed before the change, except where the row says otherwise.

| Caveat or use | What happened | Now |
|---|---|---|
| "The peer notices within a few seconds, and repairs it" | If it could not repair (a file removed from a read-only folder, or grown and read-only), `status` still said complete and `kestrel fleet` exited with 0. The repair came first, and its failure skipped the report | A failed look at a complete copy withdraws `complete` |
| A source is complete "only while it has exactly what was signed" | A grown file, a removed empty file or a lost executable bit spoils no segment, so the fleet still saw "verified" | Withdrawn likewise |
| Decay and forged dates "can hide behind a `complete`" | For as long as the peer ran and nobody asked for those bytes | The patrol, below |
| "To be sure now, run `kestrel verify`" | It read through the system's cache, which can hold right bytes above a wrong medium | It drops the cache first. Tested on a loop device; the old program failed that test at an earlier step |
| "Keep a backup" of the key | Only the key's own path was refused. A copy in the published folder went to every machine | Files no larger than a fleet file may be, 32 KiB, are searched for the key and the fleet's secret |
| "A copy of either is refused" | That search passed over a `tar` of the office's folder, and read every small file twice | The hashing pass searches every file for the key, in either letter case, and gives the same content hash. It looks at every 64th byte first, since a key is 64 hex digits. Two `memmem` passes had cost 5 to 11% more processor time, and missed upper case. The fleet's secret is still sought only in small files, since a disk image may carry it on purpose |
| `--exit-when-complete` "exits with 0 and a warning" if nobody answers | 1 of 24 peers, at 35% loss in bursts and 600 ms, exited with 0 and the old version while the source was up | It exits with 1 if it has first contacts. With none there is nobody to wait for |
| "Create a new fleet" | `status` compared numbers across publishers, so the old fleet's version 7 hid the new one's version 1 (from the code) | With several publishers it reads the fleet file |
| `fleet` counts what is published here | A state folder that it could not read counted as none, which allows a go for an older version | An error |
| Modes of records | Any local user could read a bundle's names and packets in the state folder, however private `OUT` was, and the fleet's roster and addresses. Files from a user's private `OUT/NAME` moved to a readable `_aside` | Private |
| "What a user adds moves to `_aside`" | Nothing stopped a bundle named `state`, with `--out .`, from taking the state folder's place | Refused |
| `--on-complete` "once for each version" | A command that waited its turn got version 2's number and version 3's files | Skipped |
| "A stopping peer waits for it" | By its default, systemd signals every process of a service, so a stop would end the command and record it as done (from the unit; not tested) | `KillMode=mixed` |
| Promise 2 excused "a bundle of many files on a FUSE file system", and Linux before 5.8 | It rested on `syncfs` (tested on the simulated disk) | [Each file is synced there](../store/commits.md#where-the-whole-sync-cannot-be-trusted) |
| `import` on a machine with other bundles | It opened them all, without their seeds, and printed no `discarded`, so their progress could fall unannounced. The audit found it | It opens only its own, and announces losses |

Three slips cost no data. `verify --state S` looked in the default output folder. A read-only copy logged the same line
at every retry. And a loss whose repair failed was announced twice.

## Changes that leave no trace

| Option | Cost | What it leaves |
|---|---|---|
| Leave it to the next read | None | No bound on how long |
| Hash everything again before `complete` | [Six minutes for 12 GB](../store/final-check.md) on a slow disk | Whatever changes behind that pass, for good |
| Read each commit back from the medium before `complete` (chosen too, [except for small files and local copies](../store/final-check.md#reading-back-from-the-medium)) | A read of those bytes during the download, and one more wait at its end | Later decay, and the forged dates, for good |
| A slow patrol after `complete`, then daily (chosen) | 4 MB/s, from 10 s after the report | A wrong `complete` can stand for one round: 50 minutes for 12 GB |

No check before the report can rule out a change after the check, so only the patrol bounds all three cases. The third
option adds to it, by catching a disk that stores wrong bytes before the report.

## Caveats that stand

| Caveat | Why it stands |
|---|---|
| A user's files under `OUT/NAME` move | Tried with a folder and a link there before the first install, and by `import`. Nothing was lost, and a download logs each move |
| Links that lead outside | Refused by default. The option and the demo name each one that they leave out |
| Installed files are readable by every user | They are for the laptop's user, and the service has another. The mode of `OUT` restricts them |
| Keys | Made with mode 0600, and never overwritten or printed |
| `--http` has no password | It is off by default, a port alone is loopback, and it changes nothing |
| A failed `--on-complete` is not run again | A command that reboots would loop. The log says how to repeat it |
| A peer that verified and went silent still counts | A packed laptop is the normal case, and its row says so |
| `status` exits with 0 when incomplete | It answers a question. `verify` and `fleet` give verdicts |
| More than one copy may cross a site's link | It costs time or airtime, and no data |
| False syncs, a lost state folder, hostile members, a leaked secret | Each costs time or needs a fault outside the program. None installs a wrong byte |
| No key can be changed; nothing is encrypted at rest | Missing features, stated in the README or the guarantees |

## Options

`publish` lost five hidden options for the code's geometry, which no script or test used. The layouts are measured by
`kestrel-layouts` and the simulator. Every other option has a use in the docs, the tests or a benchmark.

Of 25 ways to save `fleet.toml`, 20 read the same. The other five are not TOML or lack a value, and the message says so.

## The bound on unsynced data

Two tests write 140 MiB while the clock stands still, from the network and from local files, and allow 65 MiB beyond the
reported progress. Both fail with the bound raised to 1 GiB.

## The stored state folder

It now holds an export too. Its test fails if the saved packets, the publisher's memo or the hook's record is taken out
of the archive, and it also demands that nothing of the finished bundle is fetched or set aside.
