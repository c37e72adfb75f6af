# Auditing real processes

**Problem.** The simulator checks the promises on a model of the disk, and runs each of the store's steps whole. It
cannot see the daemon's shutdown, the command line, or what a real kernel does to a file's times. `tests/audit` judges
only what a user sees: events, exit codes and files.

## Choices

- **Cuts by firewall, in a namespace.** Peers pass each other's addresses on, so a proxy in front of each looked too easy
  to go round, and was not built. An input rule drops silently, as a radio does.
- **Power cuts by the file system's shutdown call**, on an image for each machine. A kill leaves the page cache, so it
  cannot show a missing sync. With `fsync`, `fdatasync` and `syncfs` made no-ops, both seeds tried failed promise 2.
- **A snapshot races with the faults.** One thread makes the faults and reads the events, so only a change just before
  a report is in doubt. It is excused for 0.25 s, and counted: once in about 21,000 completions on disks.

## What it found

| Finding | How | Fix |
|---|---|---|
| A `discarded` from the last commit at SIGTERM was never printed, so progress fell unannounced | Storm seeds 7 and 78 | e460bd6 |
| `discarded` came after the `complete` that had repaired it, and nothing followed | Seeds 173, 217 and 230 | d76ecc5 |
| Once a seed path had gone, every start exited with 2 | Seed 302, and seed 7 on ext4 | eb7d276 |
| A wrong `complete` after a write through a mapping: on ext4 if the page was already dirty, and on tmpfs always | Reading the proof's assumptions, then two direct tests. On ext4 it first showed in one run of four, probably since other programs' syncs cleaned the page | eb7d276 |

The first fix proposed for mappings was to wait for write-back on any handle. On the writing handle that would have used
up its notice of a failed write, so the wait is on the reading one.

Two early alarms were not the program's. The recorder waited for a `discarded` after bytes were appended to a file,
which loses nothing signed; it now waits for the log to name the file, which is what is promised and checked. And one
paused peer was ended from outside when the shell that had started the audit exited.

## The second audit

At e8cfba7, 95 storms kept every promise. They included the seeds above, and 227 power cuts. So did an outage, and two
races gave 1.43. Trying the documents' other claims on the real program found these:

- **A stranded peer seldom said so.** When the only source died in mid-transfer, eight peers kept showing `receiving`,
  and the wait for "is stuck" in their logs ran out at 35 s in three runs of three. Any open ask counted as a sign of
  life, and stranded peers keep asking. Leaving out probes did not help, nor did leaving out every ask to an unfinished
  holder, probably because the dead source is still asked. Asks now count only while some bundle has gained a packet in
  the last 10 s. Only the reported phase changed.
- **The gateway is not the fastest member.** One with 200 Mbit/s among five with 50 won none of five elections. The score
  is a measured rate, and presumably a member that has sent little has shown little. Since 1.07 copies crossed the link
  each time, the page was corrected and the election was not.
- **Left open, each seen once.** With the gateway killed at 35%, 1.48 copies crossed the link. And `kestrel fleet` showed
  that dead peer as `checking` before it counted as silent. The verdict was right.

## The third audit

The promises were listed again from the documents before the harness was read. Twenty more storms passed, as before. But
the harness only ever ran `run`, `publish`, `verify`, and `status` on a stopped peer, and trusted the peers' own packet
counts. Every new finding came from outside that.

### What is promised, and how it is checked

[The audit's page](../../../tests/audit/README.md) names the check for each promise that it covers.

| Promise | Where it is checked |
|---|---|
| 1, `complete` is right; `verify` agrees | Every scenario, by the recorder's own hashes |
| 2, progress is durable | Storm and siege, with power cuts: events, `status` of stopped and live peers, and around `import` |
| 3, no mixing | Storm, siege and stall, with versions and rival heads published among the faults. Only its effects show: a failed hash, a culprit or wrong bytes |
| 4, resuming | Stall: the peer must really have stalled, and the kernel counts what it then takes in. Also outage |
| 5, the cost of loss | Race and satellite. Only 8 Mbit/s and nine peers |
| One atomic switch; numbers never go back; one head wins | Storm and siege |
| Damage is named and repaired; sources are untouched; users' files are kept; lost folders are survived | Storm and siege |
| A full disk clears by itself; a new address does no harm | Storm and siege. The log's count of bytes needed is not checked |
| The log says why a download is stuck | Stall, for cuts only, and not how soon |
| A site takes one copy; it shares while cut off, and resumes | Meter, stall and siege. The link is not really shared, and takeover times are not measured |
| `--up`, `--down`, `--exempt-site` | Meter |
| An update reuses an unfinished version | Stall with an odd seed, when little has changed. What an update costs is a benchmark's job |
| The verdict, states and exit code of `fleet`; silent peers stay listed | Roll call and siege. The page and metrics are left to `tests/system` |
| `--on-complete` | Siege |
| `export` and `import` | Siege, on ext4 and XFS. Not on FAT32, whose power cannot be cut this way |
| Strangers, liars, forged indexes, failed reads and writes, wrong clocks, decay that leaves no trace | Not here: they need a changed peer, disk or clock. The fault suite and unit tests |
| NAT, LAN discovery, DNS, a path's MTU, yielding to TCP | Not here: the fleet is on one loopback |
| Options, messages, refusals by `publish`, `--exit-when-complete`, slow readers, locks, `demo`, packages | Not here: no fault is involved. `tests/system` and `tests/install` |
| Speed, memory and limits of size | Not here: benchmarks and the simulator |

### What it found

Sieges ran with `--seconds 40`.

| Finding | How | Fix |
|---|---|---|
| A false go. A machine that had lost its state folder had two verified rows, and stood in for one that was still receiving | Roll calls 5101 to 5103 | be1f3b8 |
| A peer that could hear but not be heard waited 100 s for an index, and logged nothing | Stalls 5101 and 5103 | a72c684 |
| `import` found damage in saved data and never said so, so progress fell unannounced | Sieges 5231 on ext4, 5434 and 5447 on XFS | d80a5af |
| `import` of one bundle made `status` show another, held by `--seed-from`, as mostly missing | Sieges 5408, 5410 and 5416 on ext4, 5315, 5323 and 5428 on XFS | d80a5af |
| A peer with no state folder yet exits with 2 on a full disk, and does not wait | Sieges 5422 on ext4, 5207 on XFS | At first only documented, and excused by the check. Fixed in 722642e |
| An honest peer was named as a culprit 1.4 s after a user had replaced its file | Siege 5311 on ext4 | cca18f3 |

No wrong byte was ever called complete. Promise 5 gave 1.41 to 1.46 in three races, and 1.38 to 1.45 in three by satellite.
In 13 meters, the busiest 10 s used 1.05 times a cap, and 1.07 to 1.10 copies entered the site. A seed does not repeat a
run exactly, so passing the seeds above again shows less than that the 56 new sieges after the fixes had none of these.

The recorder was wrong three times, in new checks. It took a peer that could still hear, and had turned to the next version,
for one that had not stalled: the check now looks at the version that it was fetching. And while busy with another
machine it read a command's last line only after the kill that followed, and so took the command for cut short: it now
reads everything before it signals. And in two sieges its snapshot of a copy took 0.8 s, so that the command seemed to
come before `complete`: that is now timed by the peer's own clock.

## The fourth audit

At 59837b1, on new seeds and a busy machine: 48 storms, 50 sieges, four each of stalls, outages, roll calls and meters,
two races and two by satellite. They had 3,847 completions and 1,727 power cuts, and no wrong byte was called complete.
Promise 5 gave 1.43 and 1.42, and 1.38 and 1.40 by satellite. One meter failed, and so did four sieges once a check had
been repaired.

### Promises that the list lacked

All were tried by hand on the real program, once each unless a test is named.

| Promise | Result |
|---|---|
| The patrol finds decay beneath a sound cache, and it is mended with no copy aside | Three bytes flipped in an ext4 image, in a small file and a large one, were found 13 to 23 s after `complete`. Also `tests/system`. The daily round was not tried |
| `complete` and `verify` rest on the medium | `tests/system` |
| Progress is durable on FUSE | On ntfs-3g and exfat-fuse, an image copied at a kill resumed with nothing discarded, and then took an update. That shows that the driver wrote, not that a drive flushed. On exFAT, untouched files were set aside beside an edited one |
| `import` touches no other bundle, and discards only damage | Siege. Broken: see below |
| A machine with a new key counts once, and only for what it now holds | Roll call and siege. Broken by a wrong date |
| `publish` refuses a copy of the key or the fleet file | Broken |
| `verify` excuses executable bits only where the file system has no modes | Broken |
| Other users cannot read the records | `status` and `verify` exit with 2 for another user |
| A peer keeps its share beside TCP | `bench/tcp-share`: 7.6 of 20 Mbit/s when the peer starts first, and 6.0 when TCP does |

### What it found

| Finding | How | Fix |
|---|---|---|
| A false go. A machine was wiped, fetched a tenth and was switched off. With the watcher's date set back an hour, its old, verified key seemed the later one | Reading how a saved list gets its ages, then a direct trial | 3feea82, after db1a43f fell short |
| `--up` was exceeded, 1.12 times over 10 s at 300 kbit/s, and 1.85 times at 32 kbit/s. A burst of 48 packets took no notice of the cap | Meter 6064, then a direct trial | f6ca27b |
| After `chmod -R 755` on the output folder, `verify` took ext4 for NTFS and passed wrong executable bits | Reading, then a direct trial | c4558e9 |
| A copy of a fleet file of 2,110 bytes was published: only files up to 2,048 were searched | Reading, then a direct trial | c366f13 |
| `import` of a version that a sound seed held announced all of it as discarded, and installed a second copy | Sieges 6008 on ext4, and 6040, 6047 and 6050 on XFS | c366f13 and 36e31e9 |

### Tests that were changed after they had failed

| Change | Judgement |
|---|---|
| 07dec09, a first start may refuse a full disk | Weaker, since the promise itself was narrowed. It also excused a disk that had room again, and a machine that had imported before. It no longer does |
| 0b1990e, reading before a signal | Right. But it also skipped the last view when the fleet had not settled, and no check failed a wait that ran out. One now does |
| b7c9a18, timing by the peer's clock | Right, and as strict: the estimate cannot be earlier than the peer's own time. It had no test, and now has |
| a073f86, the stalled version | Right, but a peer that completed the next version during its stall would have passed. It now fails |
| a073f86, `discarded` from `import` | It lowered the floor of progress, and needed no cause. It now does, which showed the last finding |
| 6026383, starved peers | Stricter: 1.2 in place of 1.05, on the same workload |
| eafed18, close peers | Stricter: 1.35 on five seeds in place of 1.65 on one |
| d5d9fee and 4e7c237, the handshake's vector and the stored state | They follow changes of the product, and assert at least as much |

The check of steady views also passed over any machine that had lost a folder. It no longer does. With the repaired
checks, 23 of 24 more storms and sieges passed; siege 6107 showed the `import` finding again.

## The fifth audit

It ran twice on a busy machine: at 5d5636c, which had the fourth audit's fixes, and at 722642e, which had its own. Each
time it took the seeds that had failed, and then new ones: 48 storms, 50 sieges, four each of stalls, outages, roll calls
and meters, two races and two by satellite. No wrong byte was called complete.

| | 5d5636c | 722642e |
|---|---|---|
| New seeds | 7001 to 7082 | 7101 to 7182 |
| Fleets that passed | 123 of 125 | 127 of 127 |
| Completions, and power cuts | 4,326 and 1,987 | 4,693 and 2,048 |
| Promise 5 | 1.42 and 1.43; by satellite 1.40 twice | 1.43 and 1.42; by satellite 1.42 and 1.41 |
| `--up 32kbit`, in the worst 10 s | 1.04 times the cap | 1.04 |

The fourth audit's direct trials passed both times. On exFAT, untouched files are still set aside beside an edited one.

### Promises that the list lacked

| Promise | Where it is checked |
|---|---|
| A peer that starts on a full disk waits for room | Storm and siege. A direct trial on ext4 and XFS also stopped it while it waited |
| A version that is replaced while its command waits for its turn is skipped | Siege |
| A machine with several rows, none of them heard, counts only if all have its copies | Unit tests and three direct trials. No scenario sets a wrong date or gives `--bundle` to such a machine |
| `import` leaves a sound seed of that version in place, and otherwise installs | Siege, `tests/system`, and direct trials with a seed that was edited, emptied, or had a file more or less |

### What it found

Three of the four were in the fourth audit's fixes, and came from reading them. None of those three showed in any fleet.

| Finding | How | Fix |
|---|---|---|
| A false go with right clocks. A machine's first life had verified `maps` and its second only `forms`. The old row was believed because it disputed `forms`, and so `--bundle maps` counted a copy that was gone | Reading db1a43f, then a direct trial | 3feea82 |
| A false go with the date set back, still. The second life had verified the version before, which was not taken to dispute the first. A unit test asserted that go | The same | 3feea82 |
| `import` exited with 2 if a seed of that version had been edited, and installed when run again | Reading c366f13, then a direct trial | 36e31e9 |
| A peer whose output folder had been wiped exited with 2 on a full disk. Only a first start was allowed to | Storm 7009 on ext4 | 722642e. Any start now waits, and the check excuses no such exit |

**The checker was wrong once,** in siege 7052 on XFS. It demanded the command for a version that had been replaced while
another bundle's command ran, which is documented as skipped. It now accepts that only if the command never began, and
another was running when the same process completed the next version. That version's command is still demanded.

### Changes to tests

| Change | Judgement |
|---|---|
| fac8595, five gaps in the checks | Right. Each change only adds ways to fail |
| c4558e9 and c366f13, `verify`, secrets and seeds | Right, and no assertion was lost. With the fixes undone, every new case fails |
| f6ca27b, caps on a fast link. Its draft allowed 1.05 times the cap and failed at 1.059; it now allows 1.02 and two datagrams | Right, since one datagram is 3% of 10 s at 32 kbit/s. The bound is looser there, 1.08, and tighter at the other rates, 1.03 and 1.02. With the fix undone it fails at 1.46. Its six windows follow each other; the meter's slide |
| 3feea82, a go that became a no-go | Stricter: the old assertion was the second finding |

## The sixth audit

At bf7b0fa, whose only change to the program since 722642e is that a short queue target is given up when it costs
throughput on a lossy link. On a busy machine, with new seeds from 9001 to 9072, each run once: 32 storms and 32 sieges,
half on ext4 and half on XFS, four each of stalls, outages, roll calls and meters, two races and two by satellite.

All 84 fleets passed, with 2,903 completions and 1,308 power cuts. Promise 5 gave 1.42 twice, and 1.42 and 1.39 by
satellite. In the meters, 1.09 to 1.10 copies entered the site. The earlier audits' direct trials were not repeated.

The documents had changed in two lines. The one on `silent` rewords a promise that is listed. The other is new:

| Promise | Where it is checked |
|---|---|
| A short queue target that costs over 15% of the throughput on a lossy link is given up | A unit test and the simulator, not here. No history shows the target, so these fleets may never have used the rule |

The rule must leave TCP alone on a clean link, which its unit test does not try. So `bench/tcp-share` ran once in each
case, on 20 Mbit/s. TCP kept over half each time:

| Mbit/s for the peer, and for TCP | The peer starts first | TCP starts first |
|---|---|---|
| Cubic | 7.6 and 11.8 | 6.1 and 13.2 |
| Reno | 6.2 and 13.1 | 4.9 and 14.4 |

## The seventh audit

Two auditors read the changes and tried them on the real program: one at 1cc368f, and one at 7de5680, which had the fixes
for the first one's findings and for [a last reading](../project/design-review.md#a-last-reading). The new promises are on
[the audit's page](../../../tests/audit/README.md).

| Finding | Fix |
|---|---|
| `publish` missed a copy of the key or the fleet file in upper case, or in UTF-16 | 8b83b44. UTF-16 still passes, and the promise was narrowed to say so |
| `status` called a changed seed complete if it could not be replaced | dcdd762 |
| `discarded` counted a changed seed's damaged segment twice | dcdd762 |
| A false go with right clocks, new in 66c928a. An earlier run's card won since it lacked `forms`, and so brought back `maps`, which the saved run had lost | [A count of starts](../project/design-review.md#a-last-reading) replaced that rule |
| A lasting false no-go with right clocks, new in 66c928a. A laptop began at one site, finished at another and was counted. Once that site was packed, its first run denied the copy | The same |
| A false go with the date an hour ahead, though one watch had heard both runs. A restart within 20 s was not noted as an order | The same |

At 7de5680 the first auditor's 89 trials of seeds, imports, full disks, the patrol and secrets passed. With 11, 12, 30 and
50 bundles, the verdict was never a false go. With 24 bundles at 600 ms and 20 or 35% loss, `--exit-when-complete` had
the new version in eight runs of eight.

| Changed test | Judgement |
|---|---|
| 47524a6, bf84016, 8b83b44 and 66c928a | Stricter: they add cases and assertions, and lose none. The cases of 66c928a have one bundle, and no keeper whose run the watcher never heard to be earlier |
| 5be9273, the stored state of 0.1.0, made again before any release | Stricter: the same assertions, and the stored roster must be read too |
| 39b4e02, the host's load in `bench/fleet/check` | As strict: it leaves out the load only where it would have divided by zero |

### At 26c118e

A third auditor read 843fb28, ad3b9d7, ee29cc2 and 06dd6a2. The three findings against 66c928a are gone on the real program.

| Finding | Fix |
|---|---|
| A false go with right clocks, new in 06dd6a2. A laptop was counted with version 2, restored from a backup of version 1, and switched off while it fetched again. The backup had set its count of starts back, and each run had a copy that the other lacked, so the count decided for the earlier run. A damaged `starts` does the same | 96bb7a1 |

| Changed test | Judgement |
|---|---|
| 843fb28 and ad3b9d7 | Stricter: they only add cases and assertions |
| 26c118e, three syncs for the last segment in place of two | Right. It pins a cost, not a promise, and is still exact. The third is the ledger's commit before the install, and the assertion against rereading is unchanged |
| 06dd6a2, the removed test of a later run that lost its copy | Replaced by one with both orders, a second bundle and the count's wrap. Runs with no count under a wrong date are no longer covered, which the guarantee now excepts |
| 06dd6a2, the removed test of a run that was seen to be earlier | Its half against a false go is kept. Its half that a finished laptop counts under a wrong date is dropped, and the guarantee says so. That can only cause a no-go |
| 06dd6a2, the removed test of a laptop that restarted and finished | Kept, as one case of the test with a right date |
| 06dd6a2, the new test of a count that a backup set back | Too weak: the later run never has a copy of its own, so it misses the finding above |

All 76 fleets kept every promise, with 2,246 completions and 1,063 power cuts: sieges and storms on ext4 (seeds 10001 to
10015) and XFS (10016 to 10030), and stalls, outages, roll calls and meters (10031 to 10034). Promise 5 was not timed.

### At 96bb7a1

A fourth auditor read a45bf22 and 96bb7a1, and made the real program's system calls fail during an update's install.

| Finding | Fix |
|---|---|
| `OUT/NAME` goes missing, new in a45bf22. If the install's sync and the move back both fail for lack of room, recovery deletes the old version to make room, and only then undoes the install. If the deleting fails too, what is left of the old version is put in place. The next install mends both | f991df0: nothing is pruned until the install is undone |
| The guarantee named only a wrong date as what may cost a silent peer its place in a go. A count of starts that was set back does so too | The wording |

| Changed test | Judgement |
|---|---|
| a45bf22, two failures in a row at every disk operation | Stricter: single failures are swept as before. But its failures are never for lack of room, so it misses the finding above |
| 96bb7a1 | Stricter: the later run now has a copy of its own, and each case is also read back from the next saved roster |

The fleets at this commit were cut short. The 14 sieges that had ended, of seeds 10101 to 10115, kept every promise.

### At 2b34427

A fifth auditor read f991df0 and 2b34427, found no fault in them, and repeated the check on new seeds, each run once.
All 80 fleets kept every promise, with 2,634 completions and 1,142 power cuts.

| Fleets | Seeds | Completions | Power cuts |
|---|---|---|---|
| 15 sieges and 15 storms on ext4 | 10201 to 10215 | 1,190 | 592 |
| The same on XFS | 10216 to 10230 | 1,142 | 550 |
| Four each of stalls, outages, roll calls and meters | 10231 to 10234 | 206 | |
| Two races, and two by satellite | 10235 and 10236 | 96 | |

Promise 5 gave 1.43 twice, and 1.40 and 1.42 by satellite, at a load of 21 to 24 on 32 cores. The other fleets began at
a load of 33 to 39. In the meters, 1.09 to 1.10 copies entered the site.

The earlier auditors' 112 direct trials passed. In the eight of a failed install, `OUT/NAME` was whole after every move.

| Finding | Fix |
|---|---|
| A copy completed without its executable bit if the change of mode failed for lack of room or permission. The sweep for the last finding [showed this](../store/commits.md). The fleets had not, since they never make that call fail | f991df0 and 2b34427 |
| Any FUSE or SMB mount is still excused a refused change of mode, even one that has modes. The peer then says complete, and `verify` exits with 1. Seen only with the file system's kind and the refusal faked | Open. The bytes are right |
| With `OUT` on fusefat, which cannot resize a file, the peer does not complete, and says why. 96bb7a1 does the same | None |

The first was then tried on the real program, with six errors from `fchmod`, at a first install and at two kinds of repair.
In all 18 trials the peer named the file, withheld `complete`, and finished once the call worked. 96bb7a1 fails 15 of them.
With the kind faked as FAT or FUSE, it still installs without modes. The kernel's own FAT was not tried.

| Changed test | Judgement |
|---|---|
| f991df0, pairs of failures for lack of room, and a look at `OUT/NAME` after every step | Stricter: the other pairs keep their seeds and assertions. Two cases fail without the guard on pruning, and six without the checks on modes |
| 2b34427, pairs of failures for lack of permission | Stricter: it only adds cases. Six fail without the fix |
| f991df0, the `data-sync` mutation in `scripts/teeth` | As strict, by reading: it removes the same sync, whose line had changed. Each of the nine mutations matches exactly one place |

### At d4ca85c

A sixth auditor read fb72dbc, b9c0a86 and be483e1, and repeated the check on new seeds, each run once. Of 80 fleets, 78
passed as run, with 2,469 completions and 1,098 power cuts in all. Neither failure was the program's. No wrong byte was
called complete.

| Fleets | Seeds | Passed | Completions | Power cuts |
|---|---|---|---|---|
| 15 sieges and 15 storms on ext4 | 10301 to 10315 | 28 | 1,072 | 551 |
| The same on XFS | 10316 to 10330 | 30 | 1,099 | 547 |
| Four each of stalls, outages, roll calls and meters | 10331 to 10334 | 16 | 202 | |
| Two races, and two by satellite | 10335 and 10336 | 4 | 96 | |

Promise 5 gave 1.42 twice, and 1.39 and 1.42 by satellite, at a load of 36 to 59 on 32 cores. The other fleets ran at a
load of 40 to 123. In the meters, 1.08 to 1.12 copies entered the site.

| Failure | Cause |
|---|---|
| Siege 10305: two paused peers exited with 0, unasked | The shell that had started the audit exited at that moment. In a trial without Kestrel, the kernel then sent SIGHUP to a stopped process. A peer is meant to stop on that. The history still fails this check, and passes the others |
| Siege 10312: a command seemed never to have ended | The checker was wrong. The command's last line and the kill after it had the same rounded time. The peer had recorded the end 0.25 s earlier. The check now goes by the records' order, and passes the same history |

**The election.** In the simulator, 120 sites of 2 to 40 members each took ten faults, most aimed at the gateway: kills,
pauses, cuts, one-way cuts, splits and slow uplinks. All finished. In the minute after the faults, a site had no gateway
for at most 0.8 s, and two for at most 0.4 s. With f207295 it was 0.55 and 0.2 s.

| Finding | Fix |
|---|---|
| After 2 s of loss on a clean link with a short queue, a peer keeps that queue overflowing. It is older than fb72dbc, which makes it worse on a queue of 10 ms. See below | Partly, in 6b7ded9 and 4882c7f. Up to about a tenth can still be dropped: see the next round |
| The formats do not say that a gateway stays until its successor goes on standing, or that it keeps a new member for 0.5 s | 7501db5 |

These are the drops at a 40 Mbit/s link with a round trip of 48 ms. They had not ended after one minute on real
processes, or after two in the simulator. The peer still gets the whole link. Simulated on 10 ms, TCP beside it fell from
14 Mbit/s to 0.5 or less.

| Queue, and loss for 2 s | Real, f207295 | Real, d4ca85c | Simulated, 16 seeds: f207295 | d4ca85c |
|---|---|---|---|---|
| 10 ms, 50% | 9 and 10% | 32 and 44% | 21% | 38% |
| 20 ms, 30% | 25% | 25% | 23% | 23% |
| 20 ms, 50% | 34% | 33% | 38% | 38% |
| 50 ms, 50% | | | 21% | 17% |
| 100 ms, 50% | | | 0% | 0% |

The simulated fleets had three sources. The real ones started three, but only one sent, as the next round found. In
other trials with one, real processes recovered on 20 and 100 ms. The likely cause is that the peer takes the drops for
the loss that it has just learnt. No packet then meets an empty queue, so nothing corrects it.

The three changes only add tests. The documents gained one rule and two limits, all in rate control, and one exception
for modes, which is listed above.

| Promise | Where it is checked |
|---|---|
| A sharp rise in a link's own loss is learnt from the last 50 packets that met no queue | A unit test and the simulator, not here. No scenario changes the loss under a running peer |

### At 4882c7f

A seventh auditor read 6b7ded9 and 4882c7f, and repeated the check on new seeds, each run once. All 80 fleets kept every
promise, with 2,539 completions and 1,098 power cuts.

| Fleets | Seeds | Completions | Power cuts |
|---|---|---|---|
| 15 sieges and 15 storms on ext4 | 10401 to 10415 | 1,093 | 569 |
| The same on XFS | 10416 to 10430 | 1,150 | 529 |
| Four each of stalls, outages, roll calls and meters | 10431 to 10434 | 200 | |
| Two races, and two by satellite | 10435 and 10436 | 96 | |

Sieges and storms ran with `--seconds 40`, and the others with the default of 25. Promise 5 gave 1.42 and 1.43, and 1.39
and 1.40 by satellite, at a load of 5 to 9 on 32 cores. The other fleets ran at a load of 8 to 24. In the meters, 1.08 to
1.09 copies entered the site.

**The fix.** These are the drops on the last round's link, 45 to 60 s after the loss ended, one figure for each run. The
peer got 39.4 Mbit/s or more in all. The last round's trial left the senders' loopback down, so two of its three sources
never joined. It was run both ways.

| Queue, and loss for 2 s | d4ca85c, one source, last round | 4882c7f, one source | 4882c7f, three |
|---|---|---|---|
| 10 ms, 50% | 32 and 44% | 0, 0 and 5% | 3 and 5% |
| 20 ms, 30% | 25% | 0, 7 and 9% | 3 and 4% |
| 20 ms, 50% | 33% | 0, 0 and 0% | 2 and 11% |

Simulated, a link whose loss rose from 0 to 30% for good was used up to 1.8% less, as documented. Steady links did not change.

| Finding | Fix |
|---|---|
| The drops that remain still starve TCP. On 20 ms after 30% loss, three real runs of six kept dropping 7 to 9%. TCP then got 1.8 to 2.6 Mbit/s, against 25 in the other three. Simulated on eight seeds, it got 0.4 against 24 with no loss. A rise of under 10 points is never checked. The limits mention starving only for a spell before the first packets | Open, and now among the limits |
| A peer can overflow a 10 ms queue from its start, on a link that never loses. With one source, 10 real starts of 16 dropped 29%. Four of four that were left alone still did after 48 s. d4ca85c did so in four starts of five. The limits do not list it | Open, and now among the limits |
| Simulated, drops of up to 8% also remain on a queue of 30 ms, in two seeds of eight. The limits say 20 ms or less | Open, and now among the limits |

The second is probably caused by the shaper's burst of 6,000 bytes, which would make the first trains look too fast. With
a burst of 1,600 bytes, none of four starts dropped any. The peer has never seen a lower loss, so it does not check. In
the one run where TCP joined such a peer, the drops ended.

| Changed test or earlier failure | Judgement |
|---|---|
| 6b7ded9 and 4882c7f | They only add two tests. The simulated one fails on all three seeds without the fix. It allows a tenth dropped and has no TCP, so it misses the first finding |
| 1462b67, a command's end and a kill | Right, and as strict. In siege 10312 the last line comes before the kill, with the same time, and the recorder notes a kill before it sends it. The checks differ only on equal times, and a line after the kill still fails. Of the last round's 80 histories, only that verdict changes |
| Siege 10305, SIGHUP | It holds up, by inference, since a history does not show signals from outside. Both peers left their pause unasked, 5.0 s after the launch. They were the only paused peers in 24 fleets then. The trial without Kestrel gave the same again: this kernel sent SIGHUP only to the stopped process. It did not recur with a parent that stayed |

## The audit of users and operators

**Problem.** The earlier audits kept every promise while 0.1.0 corrupted open databases, signed half-copied files and
emptied fleets. Their recorder changed a file in one instant and closed it, and their operator never made a mistake. So
the promises were listed again by a model that had written none of the new code, and the recorder gained the *workday*.

### What is promised now

[The audit's page](../../../tests/audit/README.md) names each check. "Direct" means one trial on the real program.

| Promise | Where it is checked |
|---|---|
| The five promises, hooks, sticks, caps and views | As before, and in workdays |
| What a program wrote survives in one usable copy, with its logs | Workday. Direct, for a peer that is not root, links, a pipe, and a crash at the switch |
| Nothing piles up, untouched files stay out of `_aside`, and a withdrawal frees the room, also on a full disk | Workday |
| `complete`, `verify` and `import` describe what programs read | Workday: a log with content counts as a difference |
| `publish` syncs what it signs, and refuses writers, logs, a shrunken or empty folder, and `OUT` | Workday. Direct, through links and with `--exclude` |
| No go with a modified copy or a failed command, and `status` says why | Workday |
| No go after an ignored publication | `tests/system`. Three sieges showed it too, and now end with the documented remedy |
| Quick successions of versions; a second publisher; progress on a full disk | Workday, siege and storm |
| A drive that is away is waited for; an export shows nothing to `grep`; private bundles; dates | Direct |
| What 0.1.0 stored opens whole | Direct: finished, unfinished, in mid-update, edited, compressed, killed at the switch, half pruned, blocked by a folder of root's, and an export. All did, with nothing discarded or lost |
| Lying disks, bad sectors, hung shares, exFAT, overlays, another zstd, drifting clocks, thin links that never catch up | Not here. The fault suite and the other tests have them, and this audit did not try them |

### Choices

- **Programs are processes that write only when told.** SQLite's locks belong to a process, and the recorder's own
  snapshots would drop them. Lockstep gives each write its place in the history, and the peer still races with it.
- **Marks, not hashes.** The older check looked for a file's hash, and gave up once that file was changed again. A mark is
  found however the file goes on changing, and all of one program's marks must be in one file.
- **A row counts only if SQLite returns it** from a copy that passes its integrity check. A search of the bytes would
  also find a row in a log that lies beside the wrong database, as in the worst finding.

### What it found

| Finding | How | Fix |
|---|---|---|
| A bundle of one database kept a user's `-wal` through repairs, updates and withdrawal, because SQLite gives the log the database's read-only mode. A dose of 7 read as 500 under `complete`, `verify` passed, and the user's copy was deleted | Seven of the first 12 workdays | c1340bd and a61493e |
| A user's file was deleted as decay. It came in a folder that was moved in, and had a signed name and size and a date of an even second | Reading, then direct | a4d7d47 |
| After a kill at the switch and a lost state folder, the old tree was swept away with a user's file | Reading, then direct | 30ca9db |
| A program that edits one file and deletes another left a whole copy in `_aside` at every run | Reading, then direct and in workdays | a4d7d47 |
| A bundle that became private stayed readable in the previous tree | Direct | 30ca9db |
| With a link in the place of `OUT/NAME`, the peer stayed at "checking files", and gave no reason | Direct | 30ca9db |
| A program connects to a database, an update comes, and the program then commits. Its log is set aside with the new file, and the old file is later deleted, so the row is in no sound copy | Reading c1340bd, then direct, and workday 115 | 2bc6f53 |
| After a kill at the switch and a lost state folder, the old tree is taken for the staged one if its successor is still the newest. A user's edit is overwritten | Reading 30ca9db, then direct | 2bc6f53 |
| A publisher with a blank state folder and `--number` signs an unmounted folder, and empties the fleet | Direct | d7fe354 |
| A withdrawal on a full disk leaves no record. If the name is used again and the peer restarts, the whole untouched bundle moves to `_aside` | Workdays 108 and 12020, then direct | 2bc6f53 |
| A file that a repair restored is set aside with its signed bytes, if a neighbour in its segment is edited later | Workdays 6 and 9, then direct | 2bc6f53 |
| Going back to earlier content gives a file its earlier date, though the manual promises a later one | Direct | 2bc6f53 |
| Progress falls unannounced. A machine that has `OUT/NAME` publishes while its peer is stopped, and `status` shows all bytes as saved. When the peer starts its copy, the totals fall to 0. No byte is lost | Workdays 14024 and 14030, then direct | Open at 6d2a0ae |
| 1.62 and 2.01 copies crossed into a site, against a limit of 1.5, while the machine's load was 100 to 250. Ten later meters gave 1.08 to 1.32 | Meters 13006 and 13007 | Unexplained. Load is the likely cause |

Each direct trial passes at 6d2a0ae, but for the open one. The first finding's trial failed once in 27 runs there, just as a
round was starting. Its output was not kept, so the cause is unknown.

### Rounds

`python3 -m tests.audit --round SEED` records 54 fleets: 12 workdays, six sieges and four storms on each of ext4 and XFS, two
each of roll calls, outages, stalls and meters, one race and one by satellite. Each seed was run once.

| Commit | Seeds | Passed | Completions | Power cuts | Failures |
|---|---|---|---|---|---|
| Before c1340bd | 11000 to 11053 | 31 of 54 | 3,654 | 475 | 23 workdays: the first finding, and the checker's own errors below |
| c1340bd | Workdays 1 to 12 and 101 to 116 | 18 of 28 | 3,634 | 294 | Five by `verify` before a61493e, four by open findings, one by the checker |
| 312e83a | 12000 to 12053 | 53 of 54 | 4,055 | 478 | Workday 12020, by the withdrawal without a record |
| 2bc6f53, before its last rebase | 13000 to 13053 | 48 of 54 | 3,074 | 444 | The two meters, and four workdays that the recorder could not finish |
| 6d2a0ae | 14000 to 14053 | 44 of 54 | 3,290 | 463 | Two by the fall in progress, three that the recorder could not finish, five by the checker |
| 6d2a0ae | Workdays and meters 15001 to 15008 | 15 of 16 | 1,085 | 90 | One by the checker |

The round at 312e83a took 3 min 42 s, at a load of 29 to 45 on 32 cores. It looked for a user's write 3,560 times and always found it.
All 81 blunders were refused, all 72 obstacles prevented a go, and no `complete`, `verify` or go was false. Promise 5 gave 1.41
twice. The first round's 1.18 means nothing: at a load of up to 130, the heats without loss were slow. Nor do
the later rounds time it, since their load was 100 and more. They lost no write either.

### Changes to the checks

| Change | Judgement |
|---|---|
| b317842, `verify` may pass a copy with extra files | It follows the manual, but it also passed a log with content, and anything at all after a withdrawal. Now only a file that the recorder's user added may be extra, and no log with content. The same holds for `complete` and `import` |
| 3b4ac8e, a replaced version may announce a discard | Right. The replacing version must now have been signed by then |
| 3b4ac8e, numbers never go back behind a *complete* version | Weaker, as the promise is now narrower. A withdrawal now counts as such a version too |
| da5ae0c, `--allow-shrink` on every publication | Now only in storms, which rewrite their largest file. A workday's ordinary publications must pass without it |
| A publication that lost is accepted before the last go (sieges 4, 7 and 8) | The old check demanded a go that is now rightly refused |
| A start may fail if the seed is gone and the state folder was wiped (siege 7) | That is a first start, and documented. It is counted |
| A command may be skipped if its version is replaced within 1 s, while an earlier one is being recorded, or by a withdrawal | New, since versions now come that fast. It is counted |

The last three were made by the auditor after they had failed. So was one more: a `complete` whose bundle was withdrawn
before the recorder could look is excused like one that was replaced. Another model then read the checks, and narrowed three
excuses: a replaced version may lose only packets, room is needed only beyond four versions, and only a kill excuses a
second run of a command. That changed no verdict on 70 recorded histories.

The last fixes changed the program under the recorder, and the auditor made these changes after failures. [The repeat](#the-repeat) has checked them.

| Change | Why |
|---|---|
| Each peer sees only its own disk | A peer syncs every disk after a hook. That kept other machines' disks busy. Until then it had also saved their unsynced writes, so **power cuts in the earlier workdays were milder than they seemed** |
| A frozen publisher is resumed when `publish` asks for that | It now refuses if it cannot ask a peer that has other mounts |
| A kill excuses a repeated command even if another command had begun | Since 43849d1 the next one starts while the last one's work is synced. Four histories pass for this |
| Restarted peers report before the last withdrawals | The recorder's snapshot came after the withdrawal in workday 14027. The check is unchanged |
| An attempt that a full disk kept from starting counts as a failed one | Workday 15002 |

**Wrong guesses.** Reading suggested that the trees which 0.1.0 names `NAME@ID.old` would be swept away unexamined. They are
migrated. And the finding that mattered most was not seen by reading at all, though the line that caused it was read.

## The repeat

A model that had written neither the program nor the audit ran one round at 41bc97c, on seeds 21000 to 21053, each once.
The round took about four minutes, at a load of 17 to 82 on 32 cores.

53 of 54 fleets passed, with 3,736 completions and 466 power cuts. No `complete`, `verify` or go was false, and progress never
fell unannounced. Promise 5 gave 1.41, and 1.38 by satellite. In the meters, 1.09 and 1.10 copies entered the site. The 14
direct trials of the earlier findings passed, the fall in progress among them.

### What it found

**Workday 21028, on XFS, lost six synced writes.** A program wrote them through a mapping while the peer was down, and the power
was cut 2.5 s later. The restarted peer found that the file differed, repaired the copy, and set nothing aside.

`msync` and `fdatasync` make an overwrite's bytes durable, but not the file's new times. So after the cut the file had the
user's bytes and the peer's own times, `untouched()` took that for decay, and the file was deleted. A direct trial showed the old
times and the loss in seven runs of seven: on ext4 and XFS, with both calls, in a repair and an update, and for a bundle of one
file. Its steps are to stop the peer, overwrite ten bytes, sync only the data, shut the file system down, mount it and start the peer.

This breaks "never lost" in the guarantees, and was fixed in 155faac. Times prove nothing across a power cut. The
workday needs a cut before the journal's next commit, and of its programs only the mapping overwrites with a sync of the
data alone. That is probably why earlier rounds missed it, and most of them had milder cuts too.

### The trial that had failed once

The trial of the lone database's log did not fail again. It allows 15 s for the next version to arrive.

| Runs | Conditions | Result |
|---|---|---|
| 100 | Unchanged, on the very program that had failed, 6d2a0ae | All passed |
| 192 | Unchanged, at 0307ccb | All passed |
| 33 | Unchanged, at 41bc97c, beside the round | All passed |
| 192 | At 0307ccb, with the peer frozen at random and the user's program slow at random | All passed |
| 56 | At e986f3f, with the laptop's disk frozen once, for 3 to 25 s | 19 missed the 15 s, all with stalls of 18 or 25 s. All 56 then had the right dose and the user's copy |

So a slow disk fails the trial while the program is right. At the time of the failure, the round beside it had started at a load of 94, and single
commands in it took up to about 5 s. The trial's wait is therefore the likely cause, but the lost output leaves that unproved.

### The last five changes to the audit

| Change | Judgement |
|---|---|
| Each peer sees only its own disk | Stricter, since no peer saves another's unsynced writes. It could have let a blunder be refused merely because the peer cannot see the folder. None of 76 was, though four named an `OUT/NAME` that did not exist, which tests nothing |
| A frozen publisher is resumed | Right: the refusal is documented, and all five had exit code 2 and no event. But it ends those pauses early, and since every peer on a disk now has other mounts, only storms without disks still publish beside a peer that stays frozen. A round has none |
| A kill excuses a repeated command even if another had begun | Weaker, and exactly as the manual now promises: a success that was recorded still may not be repeated. This round passes the check without it. The 13 histories that used the older excuse were killed within about 1 s of the command's end |
| Restarted peers report before the last withdrawals | As strict, with one more wait that can fail. Withdrawals still meet starting peers during the faults |
| An attempt that a full disk kept from starting counts as failed | Weaker, but right: the command must still succeed later, or be overtaken as after any failure. It takes the peer's word for the full disk. All 22 such lines came from disks that the recorder had filled, and this round passes the check without it |

The manual had gained promises that the list lacked. No scenario has them, so [the audit's page](../../../tests/audit/README.md) now
names their own tests in seven more rows. They were not tried here.

### After the fix

Since 155faac every file is read before it is deleted, and a wrong one is set aside, decay included. 44 direct trials tried the loss and
its neighbours on ext4 and XFS: a write into the replaced tree, a withdrawal, an import, a restart with no source, and a second cut.
34 of them lost the write at 41bc97c, and none at 155faac. The 14 earlier trials passed again.

A second round ran at 155faac, on seeds 22000 to 22053, each once, at a load of 21 to 53. 53 of 54 fleets passed, with 4,052
completions and 489 power cuts. It looked for a user's write 3,696 times and always found it. Promise 5 gave 1.42, and 1.38 by
satellite. In the meters, 1.09 and 1.10 copies entered the site.

**The checker was wrong in workday 22010.** It demanded that an import repair the installed version while a user's SQLite program
had the changed file open. The import named that file and exited with 2, and the manual promises no repair until the file is closed.
The recorder now notes which files its programs hold. The check accepts a refusal only for the very version that is
installed, and only if it names one of those files. The auditor made this change after the failure. With it, 12 workdays and two sieges
passed. They were seed 22010 again, to exercise the new rule, and 23001 to 23013. Seeds 22010 and 23002 both met that refusal.

| The fix's changes to tests | Judgement |
|---|---|
| Two tests of decay demanded an empty `_aside` | They follow the new rule, and are as strict: one names the only file aside, and the other counts the files and compares their bytes |
| The test of a late log waits until the old file has been retired | Right. Before that moment the log leaves with the old file, so the test looked in the wrong place. In 24 direct trials, ten of them within that moment, the row always survived in a sound database |

Two limits remain, by reading. Copies of decayed files pile up without a bound, which the manual says. And if a file's times hide
a write while another file in its segment is wrong too, only a 16-bit check saves it, which misses one time in 65,536.

**A wrong guess.** The first run of the neighbours passed on the broken program, because the trial took an error message of `grep` for a
file's name. It was mended before the figures above were taken.

## Two tests of the codec

**The chain.** A bound of 1.5 times n / 0.7 packets had been guessed, failed at 1.63, and given way to "three times
better than forwarding", which allows about 2.0. The true bound is the maximum flow through the same losses. Means of
200 seeds, over n / 0.7:

| Relays | Packets |
|---|---|
| Forward | 6.20 |
| Recode only what they kept, even once they can decode (the old test) | 1.543 |
| Recode, and send fresh mixes once they can decode, as peers do | 1.326 |
| The maximum flow for such relays | 1.325 |

So the guess failed because the test's relays were weaker than real ones. The test now demands the maximum flow within
1/255, over 40 seeds.

**The shortfall.** Retrying a stale plan is wrong, since one unlucky mix can use up a dimension that a later group
needed. But asking again, up to three times, would forgive a plan that is wrong in a few states. Each plan must now
complete the rank by itself, in one of eight tries from the same state.

## Round 34000

At a9107c4, beside a run of all tests, it gave 52 of 54. The author of that commit read both histories, and the checker was not changed.
In 34015 a hook failed as its peer stopped, and the version was replaced before the next start, so it was skipped as documented. In 34019 a peer reported its copy complete 0.09 s after its start, then
removed it as withdrawn before the recorder looked. `status` had shown that copy as the newest, and complete. The `withdrawn` event came 1.03 s later, and the checker allows 1 s.
