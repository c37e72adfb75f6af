# Checking the tests that this release changed

A test that fails must lead to a fix of the product. One that is itself wrong may be replaced by one as strict, which
somebody else then checks. This is that check, of every test, checker and fixture that changed after 0.1.0 (9f02417).
The verdicts are model-labelled, by a model that wrote none of the changes. It read the differences, and ran only what
is said below. For tests that were added after 0.1.0 it looked only at commits that removed an assertion's line, and at
every change from db85210 to d3a9b67.

*As strict* needs no remark. *Demanded* means that an issue asks for other behaviour. *Restored* means that it had been
loosened, and is strict again.

## From single seeds to the matrix

Every assertion of the four deleted files of `tests/sim`, and of the two tests from `protocol_test.cpp`, has a figure
with the same fleet, events and limit. What changed is how many seeds must meet it. This is the chance of passing
(calculated) for a product that misses the limit on a given share of all seeds:

| Misses | Old, 1 seed | Old, 3 seeds | Old, 5 seeds | 10 of 20 | 18 of 20 | 19 of 20 |
|---|---|---|---|---|---|---|
| 1% | 99% | 97% | 95% | 100% | 99.9% | 98% |
| 5% | 95% | 86% | 77% | 100% | 92% | 74% |
| 20% | 80% | 51% | 33% | 99.9% | 21% | 7% |

I count a rule as strict enough if a product that misses one seed in twenty is no likelier to pass. So nine in ten can
replace one seed, but not three or five, and the median can replace nothing. Runs are of seeds 1 to 20, at fcc7ec4.

| Figure | Was | Became | Verdict |
|---|---|---|---|
| Promise 5, upload caps, waiting memory, news, recoding's gain | 1 or 5 seeds | every seed | Stricter |
| All that are not named here | 1 seed | 9 in 10 | As strict. `sites/relay_box` gave 1.60 on seed 1, and `sites/outsider` two parents on seed 2 |
| `relaying/chain` waste, `recovery/new_loss`, `sites/loner` | 3 or 5 seeds | 9 in 10 | Restored, to every seed |
| `sites/thin_uplinks` | 5 seeds | 9 in 10, after a seed gave 1.353 | Restored, to 19 in 20. Seed 3 gave 1.363 |
| `recovery/short_queue` | 3 seeds | 9 in 10 | Restored, to 19 in 20. The product missed it, with two seeds over 10%. At be12784 only one was, at 11.9%, which passes |
| `weak/processor` waste | 1 seed | median, after it failed | **Still loosened.** I restored 9 in 10, which the product missed on three seeds, and on four at be12784. d3a9b67 went back to the median and says why. The limit needs a fix of the product |
| `sites/brief_rival`, `sites/relay_box` | 1 seed | median, after they failed | Loosened in c05d1a1, and back at 9 in 10 once the product was mended |
| `weak/processor` slowdown of the starved | 1 seed | median, after it failed | Accepted. It only shows that the fixture starves them, so a better product misses it. Two other figures show the same on 9 in 10 |
| A figure that is not a number | failed | passed every check | Restored. `tests/sim/figure_test.cpp` now tests the judging |
| The fleets under assertions and sanitizers | ran | did not run | Restored: `tests/sim/matrix_cases_test.cpp`. At 7c4750f its 75 cases passed, and took 15% of that stage's time |

The baseline has three limits.

- It was first recorded at c05d1a1, after the swarm was split. It cannot show a regression from 0.1.0.
- One outlier in it widens the bars for the 90th percentile and the worst. On one seed of `tcp/site,queue=20` TCP got 0.2%
  of the link, so that figure's tail is guarded by its limit alone. Nobody has traced that seed.
- `--record` does not say which figures got worse. Read the file's difference.

d3a9b67 recorded three figures worse, and gives its reason, as the matrix's rules allow. They are regressions all the same.

| Figure | Before | After |
|---|---|---|
| `fleet/one_channel`, median time over the bound | 1.24 | 1.30 |
| `fleet/short_queue`, median wait | 10 ms | 34 ms |
| `tcp/sources=3,queue=100,later=-10`, TCP's worst share | 56% | 0.2% |

The last is a second starved TCP flow, and takes the baseline's guard off that figure's tail too.

## The fault suite and the audit

| Change | Verdict |
|---|---|
| "Never goes back" counts from a completed version, not a begun one | Demanded: a peer must fetch an older version if the newest has no holder. Neither checker asks whether the newest really had none |
| A replaced version may discard its packets | Demanded. The audit let its decoded bytes fall too: restored |
| An unfinished version may be dropped whole, because "its room is needed" | Both checkers took the peer's word. Restored: only on a full disk, or past four versions |
| A bundle's newest version may be dropped whole, to let another finish (94cd7fb) | Loosened: no issue asks for it, and one says that decoded bytes which the newest version can use are never thrown away. Restored in e986f3f, which removed the behaviour |
| The store was handed the head after each rehearsed power cut | Restored: only if it opens an older version by itself |
| 35 kinds of fault share the strikes that 26 had | Restored, by 420 seeds in place of 300. Seeds 96, 120 and 199 failed at fcc7ec4, on other checks |
| Honest peers are not restarted before an update | Demanded: the simulator must match the link bed |
| `verify` and `complete` may pass extra files | Demanded. The audit allows only what its own recorder added, and no log with content |
| The fault suite lets `verify` blame a file that has a log | Demanded, and it now also fails a pass of one |
| A hook that fails must be repeated, unless its version is replaced or upset first | Demanded |
| A hook may run again after a success that was not yet recorded | Any later pause or kill excused it, where one second had. Partly restored: it needs a kill. It stays looser than it was, with no limit of time, since a sync now comes first |
| A hook need not start while a full disk cannot record the attempt | Demanded, since an uncounted hook could reboot for ever. It counts as a failed one |
| Each audited peer sees only its own disk; programs hold files open without leases too; a power cut keeps nothing unsynced | Stricter |
| A hook may be skipped if its version is replaced within a second | Accepted: an attempt must now be recorded durably before it starts. The newest version still needs its hook |
| Exit 2 at a first start whose seed is gone | The test was wrong: 0.1.0 does the same on purpose |
| `--allow-shrink`, sockets in backups, an operator who accepts a lost publication | Demanded |
| `scripts/teeth` | The same mutations at new places, and more. `version-check` is now cruder, since it takes another bundle's offer too. I did not run the script |

## Other tests

| Change | Verdict |
|---|---|
| The restarted watcher's fleet all dialled twice, after seed 3 failed | The test was wrong: that peer had only ever dialled old ports, and no other peer had a connection that reached it. But the cure made the whole fleet denser. Restored: only a peer with no connection dials again |
| A wrong bit in a report moved from a steady tree to a new one | Restored: both are tested |
| A repair may discard three segments, not two | Right for the new double failure. Restored for the other faults |
| The path's test began at the true round trip | **Still loosened:** its check of the round trip would pass with no estimator. It passes when begun at 1 s, as in 0.1.0 |
| The page's 23 was typed but not entered | Restored, since any typing prevents a go |
| A later export's refusal had only to say "upgrade" | Restored |
| Nothing checked the log for a hook's exit code | Restored |
| The previous version is kept, and files are read-only | Demanded. The checks for leftovers now follow a shortage of room |
| Added files and links stop nothing, and publishing from OUT is refused | Demanded |
| Unchanged files make no version, and one bad export stops only itself | Demanded |
| A go needs every answering peer, and any number of bundles; the finish line needs a witness | Demanded |
| The peer that cannot get an index first finishes its version | Demanded |
| Dials of peers behind NAT count only if in vain; a handshake waits longer | Demanded, with the same limits |
| Shunning in membership, resigning, and `ReplySources` | Gone with their code. What replaces each has tests |
| The room asked for may be 3/2 of the need, not 4/3 | Accepted: the same commit took away the slack with which freeing it had to be enough |
| The replaced tree that keeps its staged name has a `.switching` mark | Accepted: a crash at that instant now leaves one. A tree that 0.1.0 left so has none |
| NATs, drift, the swarm's parts, fuzzers, formats' numbers, shims and renamings | As strict |

## Whether `verify` may exit with 0 beside extra files

It may. Its contract is that it reads every byte, and exits with 0 only if all match. An extra file has no signed bytes,
and caches that programs leave must not spoil a go. It still names extra files in an installed copy, and fails for a
`-wal` or `-journal` file with content. 0.1.0 exited with 1, and the changelog has the upgrade step. The cost is that an
extra file which a program does read, such as a plug-in, passes too.

## Tests changed with the fixes after 087e4df

A model that wrote none of the changes read all 40 changed test files, as of 4388a89. It found three weaker. The first two have been mended as it
proposed, each with cases in `tests/audit/test_checker.py` that the weaker check let pass.

| Test | How it is weaker | The mend that it proposed |
|---|---|---|
| The audit's `hooks_run_once` | A run that the peer refused need never be repeated, and a later refusal can excuse a wrong repeat | Leave spoiled runs out of the successes. Take a verdict only from before the next run |
| The audit's `sticks_carry_versions` | It takes the peer's word that an open file is a database | Record which open files are databases |
| `SiteLabel.LiftsItOnASlowLocalNetwork` | It demanded that a namesake 100 ms away lifts a cap, and now demands the cap | None. That is [the fix of the caps](../../bugs/bug-51-caps-lifted.md), at the cost of such sites' exemption |

The later change to the test of a database whose writers cannot be seen, which expected a switch after a reboot, has not been checked.

## Tests changed from 4388a89 to bcf5ce1

The verdicts are model-labelled, by a model that read every hunk that removed or altered a line, and wrote none of those in this table. It
ran nothing for this. It did not compare each expected failure with the passing test that took its place, nor check the changes in the last table.

| Change | Verdict |
|---|---|
| The audit's `hooks_run_once`, `hooks_follow_completions` and `sticks_carry_versions` | Stricter: they are the mends proposed above |
| `ExemptSite`'s laptop moves by 17 ms, not 40 | Stricter: a smaller move must now bring the cap back |
| A database whose writers cannot be seen waits to be moved away, not for a restart | Demanded: a restart proved nothing. It asserts more |
| A replaced version's packets are announced after the install, and with all its saved bytes | Demanded: packets now stay until a later version is whole. The same figures are checked |
| `Outage.DoesNotEndTheFallBackOnAnOlderVersion` asks whether the version was ever finished | As strict. It polled a state that lasts only a moment |
| A peer whose only neighbour is cut off says that it has no peers, not that no peer has the index | Demanded: that is the true cause. **Weaker in reach:** this test no longer covers a live neighbour that lacks the index |
| A relay confirms while the publisher is off only if it has no first contacts | Demanded: the old test asked for the very 0 that bug 26 forbids. Users of 087e4df lose that, and the changelog says so |
| The clerks of the database stress write each line in one call | The test was wrong: two names on one line passed for a lost row. As strict |
| A user's log is text, and an encrypted file begins with zeros | Demanded: an open file that looks random now holds an update. As strict for what each tests |
| The fixture of 087e4df no longer has a hook's record dated anew; a search for leftovers also matches files that are being deleted | Stricter |
| The store's harness does not count the end of a modification as one; shims, options and renamings | As strict |

Another model, which wrote none of the next changes, read them and found each as strict or stricter. It did not see the added case of a rollback journal.

| Change | Why |
|---|---|
| `test_broken_streams_harm_nothing` expects 1 when standard output is full, and has a new case for standard error | A peer whose events are lost now gives 1 |
| The audit does not take a `discarded` of another version for the end of a completion | A storm timed out on a peer that was complete. Such an event now follows `complete` |
| The audit takes `withdrawn` from `import` as a claim | `import` no longer prints `complete` for it |
| The test of labels has a no-break space, and the test of two programs has a rollback journal too | More cases |

## A full check from 4388a89 to 1945f7d

The verdicts are model-labelled, by a model that wrote none of the changes. It read the whole diff of `tests`, `sim/faults` and `sim/matrix` up to
1945f7d. It also ran the 37 expected failures that were removed or rewritten, as they stood at 4388a89, on the program of fad74dd, and 35 passed.
The other two are in the second table.

These had become weaker, and are restored. The program passes each, so none is an open bug. Nobody else has checked the restored tests, and they
were not run on the program from before the fixes.

| Test | How it was weaker | What restores it |
|---|---|---|
| A reported loss outlasts a crash of its keeper | It waited until the keeper had saved the card | The old test, which kills the keeper as soon as the laptop has stopped |
| A finished laptop counts after its only keeper has left | Somebody watched first, and the keeper stayed until the card was handed on | The old test, with neither |
| A silent laptop counts for a bundle that has not changed | Somebody watched first, and the update waited until the list was saved | The old test, with neither |
| A peer lets an unmounted drive go | Another drive was always mounted in its place | A case with the bare mount point |
| An update takes away a private bundle's inherited group | The update waited for the peer's first look | The wait is gone |
| `status` lists what a withdrawal set aside | It no longer checked `aside_folders` | It checks that too |
| A compressed key inside a disk image | The packed data no longer ended the file, and the file began with zeros | The old form is a case again |
| `NoHolderLeft.APeerThatCannotGetTheIndexSaysThatItIsStuck` | It no longer reached "no peer has the index" | A second test, with a live neighbour |
| A database that is open across two updates, changed before 4388a89 | It no longer checked the rows once the `.0.old` tree was gone | One more update, and then that wait. The wait alone times out, since the tree is now the previous version |

| Change | Verdict |
|---|---|
| Another user's open file is not set aside | Demanded by the fix that shows a copy in `_aside`. The old test fails, as it takes the copy for the file. The new one checks the inode and a late write |
| The imitation of an earlier release also removes `OUT/.kestrel/access` | Demanded by the fix that keeps this copy, which no earlier release wrote. The old test of the inherited group fails only if the copy is left |
| A hung output folder, a hung seed, and a repair during a slow update | The same triggers and more assertions. Limits of 15 and 25 s became the harness's 120 s, since tests may not assert times. Each fault outlasts that. The old limits were met in one run |
| A saved loss outranks a keeper's earlier run; a machine that is set up anew; two programs at a switch; an unchanged publication against a date that is ahead | As strict. Each old case passes, and a harder one is an expected failure |
| Rereading, dates, the staged tree, a closed file, the package, a repair without a source, an unreadable ledger, a narrow path, searches and labels, and the exit code on an old version | As strict or stricter |
| The last look, saved packets, an outage during an update, the metrics, going offline, one channel, and a cut line of the log | Moved, with the same triggers and limits |
| A hook's success in a restored state folder | As strict: `test_formats.py` now asserts it |
| The changes in the two tables of the section above | The same verdicts |

## Changed after that check

| Test | Change | Checked |
|---|---|---|
| A program that opens the database at the moment of the switch, with a second program | The first may now be given an error. The second must still commit, and exactly the committed rows must be kept | As strict about rows. It no longer asks that both programs are served, which is the recorded cost of the fix. A single program must still commit |
| Two programs that open a lone database, an expected failure | It is a case of `test_two_programs.py`, with real rows | Stricter: it keeps the check of the file, and adds rows, a kill and `complete` |
| Runs of 64 losses, an expected failure | It is on the thin link, since the other was within chance of passing | The limit is the same, and seeds rose from 15 to 25. But `long_bursts` was deleted. It is restored below |
| A finished laptop counts after its only keeper has left too | It waits for the camp's own `complete` before it stops the camp | Sound, by a model that did not write it. The test expects a go for three, and a camp that stops while it is checking rightly does not count. The wait comes after the office has the laptop's card, so it does not help the handover that is tested |

## A full check from ce7bd68 to 8ed920d

The verdicts are model-labelled, by a model that wrote none of the changes. It read every altered test in `tests` and `sim`, and ran the old forms of the
rewritten expected failures on the program of d38963f, or of 8ed920d for the tests which that changed. Nobody else has checked what it restored.

| Test | How it was weaker | The old form | Now |
|---|---|---|---|
| Runs of 64 losses on a 4 Mbit/s link | `long_bursts` was deleted | Passes on its 15 seeds, by chance: 1.492. On 25 it gives 1.502, and on 75 it gives 1.514 | An expected failure with 75 seeds, since the promise is missed |
| A mostly fetched version whose folder is edited | The source is paused over the restart, which hides a race | Failed in 1 of 32 runs | The race is a known issue. Its expected failure showed it in 32 of 32 runs |
| A kill in the exchange; a database with no lease | Their fix was undone, and the cases of a signed log and of a peer with no leases were dropped | Fails, except with a rollback journal (waits cut to 25 s) | Both are cases of the expected failures. Those show the misplaced log, and do not count rows |
| Two bundles whose room is taken | They are of 20 and 14 MB, so no longer equal | Passed 9 of 9 runs | Restored: equal sizes are a case again |
| A crowd and a busy publisher | It no longer checked that the publisher runs. It ends when all have the news, not at the first exit | Outlasts the harness's 120 s, now that nobody gives up. Given longer, it passed once, in 261 s | The check of the publisher is back. The earlier end is demanded, but it would miss a laptop that gives up later |

| Change | Verdict |
|---|---|
| A reader from before an update reads once while the update is held | Demanded: the update now waits for that reader, so the old form times out. It asserts more |
| A reader of a rollback database no longer holds an update to WAL mode | Demanded by the fix of that stall. The mix that it allows is an expected failure |
| An earlier release's small file is in `maybe_changed`, not `changed` | Demanded: nothing can tell whether it changed. The old form fails. Both lists are now checked exactly |
| The first of two programs at a switch may get an error | Demanded, as above. The old form fails only with a second program |
| The installation's sample belongs to the user who publishes it | Demanded: `publish` now refuses another user's new files, and the changelog says so. Not run |
| Two tests of repeats in `ancestry_test.cpp` use ids, not dates | Demanded: the dates are gone. The system test of a date that is ahead is unchanged |
| The staged tree is not surveyed; it counts opens of the database | As strict: it fails on ce7bd68 |
| A hook on its own version, a success before a kill, a read-only disk, a hung first start, a renamed folder, ten copies, a zip in an image, two programs and a lone database, root and another cache folder | As strict or stricter |
| A restored laptop, an earlier release's private bundle, an edit in place | Each old case is a plain test, and a harder one is an expected failure |
| Waits for the access record to change; the power cut that also kills the syncing child; the fuzzer's record; the matrix's mutation; moves | As strict |

`test_a_lone_database_keeps_its_log_if_the_peer_is_killed_as_it_switches` has a reader use the log up after the kill. A stopper now keeps that reader out, so the test first puts the log back in its place, as if the
drive had no links. Its assertions are the same. `test_lone_logs.py` has the case with the stopper.

## Tests that raced the peer

Each failed in a run of the whole suite. No assertion on the product changed. The next section has their check.

| Test | The race | Now |
|---|---|---|
| `test_a_shared_file_that_is_set_aside_with_a_log_is_parted_from_the_installed_one` | It wrote a log where the peer rightly puts a stopper a moment later. With slow syncs, it also looked for the old tree before that had its name (5 of 12 runs) | It waits for the old tree, and renames the log into place |
| `test_a_source_notices_a_write_through_a_mapping_that_was_already_dirty` | It was skipped, which fails in CI, if the peer had read all 200 MB before the test's signal | strace stops the peer at its tenth read, and the test asserts that over 10 MB, but not all, has been read. A first form hung in 5 of 16 runs, since strace counts each thread's reads apart |
| `test_files_that_a_chmod_of_the_whole_output_folder_made_executable_are_repaired` | `chmod -R` failed on a temporary file that the peer had just renamed (2 of 60 runs with slow syncs) | The peer is paused during the `chmod` |
| `test_a_bundle_on_exfat_is_there_throughout_an_update`, an expected failure, and its twin for an overlay | The first passed once when the test's looks were up to 0.6 s apart, since each rename was drawn out by only 0.5 s | Each is drawn out by 2 s, so a missing name is harder to overlook |

## A full check from 8ed920d to e953d8a

The verdicts are model-labelled, by a model that wrote none of these changes. It read every altered test, checker and harness in `tests` and `sim`. Nobody else has checked what it restored.

| Test | How it was weaker | Now |
|---|---|---|
| Two bundles on exFAT whose room is taken | It became a plain test, but fills the disk only after a third has come. That form fails before its fix. The old form still fails, in 3 of 3 runs | The early case is an expected failure and a known issue again. Its bundles are larger and its link slower, so that load cannot make it pass. It showed the bug in 10 of 10 runs |
| The audit's checker, on an overtaken withdrawal | It excused an empty snapshot also if the log said that the withdrawn version stays installed | Only the line about its removal does. The new case of `test_checker.py` failed before. No history was recorded again |
| No connection gets a lone database with the old log | It gained a reader that asks again, but lost the new connection after the kill, and the comparison with the signed file | Both are back, and passed 10 of 10 runs |

| Change that was run | Verdict |
|---|---|
| A lone database keeps its log after a kill | As strict. Both new forms lose the row on a mutant that drops the log's copy. Before a9107c4, the row was also kept with the stopper left in place |
| A shared file that is set aside with a log | As strict: it fails on a mutant that parts no file |
| A write through a dirty mapping | As strict, and never skipped. The program from before eb7d276 reads in smaller pieces, so there it fails on its count of bytes, and on the wrong `complete` if stopped at the 200th read. Neither form notices if only `expose_mapped_writes` is emptied today |
| A kill in the exchange; a database with no lease | Stricter: they count rows, and all seven cases fail before their fix. The second now waits for a stopper before it commits. The old form, which does not, passes too, also with the peer held just after the exchange |
| A mostly fetched version whose ledger is read late | As strict: it fails before its fix, and the old form passes with each of its ten delays. Its sibling no longer pauses the source, which is stricter |
| The publisher of one bundle does not vouch for another | Stricter: it has a second asker, and both cases fail before their fix |

| Change that was only read | Verdict |
|---|---|
| The checker's other new excuses | Wider, as the manual demands: a withdrawn version's command is skipped, and an import waits for an open database. The limits of time are the same |
| Each worker's own mounts and loopback | As strict. No assertion changed, and no test was found that needs the machine's own network or shared mounts |
| The simulator's store opens the first head that it is told to remember; its barrier says whether it has leases | As strict. The first is what the real store does |
| The peer is paused during `chmod -R` | The same assertions. It no longer meets a half-done `chmod`, which was chance |
| Renames drawn out by 2 s; an undone switch that is not waited for; the longest head; added cases and moved helpers | As strict or stricter |

## A check of 01db16f to 75ac453, and of the fault suite since 087e4df

The verdicts are model-labelled, by a model that wrote none of these changes. Nobody else has checked what it restored or added.

| Change | What was run | Verdict |
|---|---|---|
| The audit's excuse for an empty snapshot (01db16f) | Its new case fails on the checker before it | Stricter |
| Room taken early on exFAT (b77d89d) | It failed on its own assertion in 4 of 4 runs | A sound expected failure |
| `test_lone_logs.py` (b77d89d, 75ac453) | The old and new forms fail alike on a mutant with no stopper, and on one that drops the kept log. The three added cases fail on e5362f2 | As strict. No mutant reached the two assertions that b77d89d added |
| `sim/faults` and `sim/matrix` since 087e4df | Read | No limit, timing, workload, seed or baseline had changed |
| `tests/audit` since 087e4df | The checker of 087e4df judged six new workdays. It differed once, on a hook whose database was written during its run | No limit of time changed. Each new excuse is in the manual, and has a case in `test_checker.py` that must be caught |

### Tests that had been loosened before 087e4df

| Test | Now |
|---|---|
| A small `--up` over 10 s, which was allowed 1.08 | Restored to 1.02 with no allowance. The worst of 100 seeds is 1.01. The baseline of those three cases was recorded again, since the figure no longer has the allowance taken off |
| A starved peer's useless packets, judged by the median | Restored to nine seeds in ten. 3 of 200 seeds miss the limit. One run in those 200 also dropped datagrams at its socket, which the baseline would refuse |
| No fall-back while the newest version has a holder | Neither checker asks this. `FallBack.DoesNotComeWhileANeighbourHoldsTheNewest` now does, and fails on a mutant that leaves a version which is coming. **Not checked:** that a whole holder which sends nothing for 10 s still prevents it. That mutant passed the tests of versions and 200 seeds |
| A hook that runs again after a kill | **Not restored.** Any kill before the `hook` event excuses it, with no limit of time. The audit cannot tell whether the sync was killed too, and then the manual allows a repeat. A kill of the peer alone has the tests of [bug 30](../../bugs/bug-30-hook-repeats.md) |
| TCP's worst share, which the baseline has at 0.2% | **Not restored:** the product still misses it. TCP got under 1% on 3 of 200 seeds with a queue of 100 ms, and under a third on 3 of 200 beside a site. The limit holds on nine seeds in ten, and nothing guards the rest |

### The crowd and the busy publisher

The old form waited for the first exit, which now comes after 260 to 280 s, so its wait of 120 s was wrong. Given longer, it passed 17 of 20 runs. The
other three failed in the first seconds, as today's form would have, by [a bug that is now fixed](../../bugs/bug-new-slow-start-ends-the-search.md). Five crowds, two of them with a smaller bundle,
ran to their end, and all 300 laptops gave 0. The last took up to 14 minutes, and some said for minutes that no neighbour had the missing parts. That was not traced.

The old form is not restored: it takes five minutes, and was not run 30 times on the mended program. Today's form fails on 087e4df. It does not check
the exit code of the first laptop that finishes the new bundle. Neither form checked a later one.

### Audit seeds 34015 and 34019

Each ran three more times on 75ac453, and the reading in [the audit](audit.md#round-34000) holds. 34015 failed once in the same way: a hook failed as its peer stopped, two versions were
published while it was off, and the newest had its hook. 34019 passed each time. Once it had the same empty snapshot: the recorder read `complete` about 0.25 s late, and `withdrawn` came within the limit.
The checker is unchanged, so both can fail again. In 34015 a publisher also refused a hook's success because "a page of the index is missing", when that version had just been replaced. The newer version's hook ran.

### `scripts/teeth`

All 15 mutants applied, and the 420 mixed seeds caught 14. They miss `writer-check`, which `Installed.AFileWithAWriterIsLeftAloneUntilItIsClosed` catches. The script now
also runs programs beside updates. That run found [a loss in the sound source](../../bugs/bug-new-open-file-left-to-a-staged-tree.md). After that fix the mutant survived the new run too, since `hides_writers` is a second guard.
It now removes both, and seed 119 of that run catches it. That was run by hand, and the script was not run again. The mixed seeds missed that form too.

## From 75ac453 to b0b403b

The verdicts are model-labelled, by a model that wrote none of these changes. It read every changed line of an existing test, and ran old forms on
the new program and new forms on 75ac453. Nobody else has checked what it restored.

### Restored

| Test | What had been lost |
|---|---|
| The cloned standby, in `test_twins.py` | Its wait had gone from 60 to 15 s, though a peer counts as silent only after 20 s. It waits 60 s again, and asks from the office's state folder as before. It fails on 75ac453 |
| The withdrawn version that a laptop never had | Nothing checked that a restart prints no `withdrawn` event. The copy is now kept and prevents a go, where the old form wanted it removed |
| The old journal of a lone database | Every case killed the heir too. The kill of the peer alone is a case again, and fails on 75ac453 |
| `card_test.cpp` | The cards no longer named a run that is not the one before. The test of lost copies has both kinds again |

### Expectations that changed with the product

Each old form fails on the new program, which now refuses or waits where it did not.

| Test | Now |
|---|---|
| A withdrawn bundle needs no word from its withdrawer | Reversed. 75ac453 gives a wrong 0 in the new form, which also keeps a case that must give 0 |
| 0.1.0's only publisher confirms | It uses the state that 0.1.0 wrote. The only publisher of today whose record is deleted now gives 1, which is [a recorded cost](../../bugs/bug-new-deleted-record-makes-an-only-publisher.md) |
| A later run is believed, in `card_test.cpp` | Not for a copy that it gained, if it names another run under the earlier count, which shows a restored image |
| A reader at a killed switch | The writer and the reader may get errors, which is [a recorded cost](../../bugs/bug-new-reader-at-a-killed-switch.md). All four cases read the wrong version on 75ac453 |
| A lone database on exFAT | The name is missing at the moment that the old form chose. The new form kills at three moments, and the last fails on 75ac453 |

### As strict or stricter

| Change | What was run |
|---|---|
| The limits in `caps.cpp` and `weak_hosts.cpp`, and six lines of the baseline | Both limits are tighter, and pass on 20 seeds. The baseline's `most` no longer has an allowance taken off |
| A second publisher of an earlier release | It uses a state that 087e4df wrote, and fails on 75ac453. The old form forged one by copying the office's record, and still gives 0: such a copy passes for the office |
| `ancestry_test.cpp` | Its heads had no salt, which now marks an earlier release. The real command draws one. No assertion changed |
| `kill_between_the_swap_and_the_exchange` | It kills the heir too, which would now undo the state that its users need. The kill of the peer alone has its own test |
| A file that is made anew in a killed withdrawal may get an error | The assertions are the same, and two cases still fail on 75ac453 |
| `/^rename`, in three tests | It covers more calls. In 18 runs of tests that delay the first `renameat2`, that call was still the exchange |
| Expected failures on a full disk that became plain tests | They keep or add assertions. The kill with 200 files fails on 75ac453 |
| The helpers in `test_counted_once.py`, `test_outside_changes.py` and `test_two_programs.py` | Read. The old cases do what they did |
| `scripts/teeth` | It catches all 15 mutants. `writer-check` needs the second run, which CI does not make, and removes two guards, so it says nothing of either alone |

Each of the README's known issues has an expected failure, and each expected failure has its line. Not every cause that a line names has its own test:
an encrypted key has none, nor has the only publisher that goes on from a version above 1 of an earlier release.

## From b0b403b to 014d1ce

The verdicts are model-labelled, by a model that wrote none of these changes. It read every changed line of an existing test, and restored nothing.
No checker, seed or baseline changed. The new program is 0aa91b9, which passed every system test below that is not an expected failure.

| Change | What was run | Verdict |
|---|---|---|
| The clerks rest for a repair (a4c81ba, c394d57) | On 087e4df the new form failed 11 of 20 cases and the old 14 of 20. The clerks never rested there, so both did the same. On the new program they rested after 3 of 375 switches | The old test was wrong. As strict for lost rows. **Not checked any more:** that `complete` comes while the clerks work, which is a race. A peer that wrongly said `modified` until they rested would pass |
| `under_way` in `test_field.py` (57a895b) | All three tests still acted on saved bytes, with under a quarter of the packets received | The old wait was wrong on a busy disk. The assertions are the same. These tests no longer fail a peer that saves nothing until the end, as `test_open_places.py` would |
| The wait for the replaced tree in `test_lone_logs.py` (57a895b) | Both forms fail all three cases on b0b403b. The new one still finds companions that 75ac453 leaves behind | The old test was wrong. The assertions are the same, but come once that tree has gone |
| A copy without dates (0b15d17, 33c2b02) | It fails as expected on 0b15d17 and the new program | Loosened in the first, and strict again in the second. The copy is now made during the update |
| The pause for a backup in `test_twins.py` (99ee118) | It fails on 75ac453 and 99094d2 | As strict |
| A cut-short export is named, not erased (a657f87) | All six cases fail on b0b403b, and four on 0b15d17 | The old test was wrong: it demanded erasing what may still be on its way. Readable bytes now stay, with an exit code of 1 |
| Two expected failures of empty files became tests in `test_early_programs.py` | The eight cases fail on 0b15d17. The old forms pass on the new program | Stricter |
| The journal that the peer may not read | The new cases fail on 0b15d17. The old ones wait for advice that is no longer given | Stricter: they follow the advice to `complete`, and the wait itself is an expected failure |
| Two expected failures in `test_open_leftovers.py` became tests | The case that takes the place of each fails on 0b15d17. The old forms pass on the new program | Stricter |
| `replaced_test.cpp` (1630886), `test_old_sticks.py` (934d280) | Read only | The first kept a pointer to a temporary, and is as strict. The second asserts more |
| What 6d66e89 and 2679aba restored | The cloned standby and the old journal fail on 75ac453. The tests of the roster pass | Stricter: each only adds a case, an assertion or time in which a wrong go could come |

## From 38c7834 to the installer with permanent folders

The verdicts are model-labelled, by a model that wrote none of the tests. It went by the differences, and not by their authors' lists. It read every
changed line of `tests/audit`, `sim/faults`, `tests/store` and the existing system tests, and each deleted test beside its successor. Of the other C++
tests it read those that were changed or took over a system test's story, some only by name. It also searched the unchanged tests for steps that now touch only
the link. Nobody else has checked what it restored.

### The fault tests

No limit, timing or seed changed, and `sim/matrix` is untouched. On seeds 1 to 100 the old and the new suite strike each of their 40 situations equally often.

| Change | Verdict |
|---|---|
| An older copy that is reported sound is checked like a complete one. A version is replaced whole on disks with no exchange too | Stricter. The first failed seed 77: a log that was begun during the reading went unseen. The peer was mended |
| The simulated operator moves away what holds up a withdrawal, and restarts a machine that has no leases | Demanded. Files are moved only on a machine whose files were harmed or written |
| The audit looks for work in homes, and allows for homes that hold only listed work and its empty logs | As strict: an unlisted file still counts as a tree, and a listed one must not have signed bytes |
| The audit excuses an import that waits for a reader, and dates an event by the peer's uptime if that is earlier | The first is demanded. The second widens one excuse by the time that a peer takes to start |
| The audit's `delete` took only the link of a lone file | Restored: it takes the bytes too |

### Restored

| Test | What had been lost |
|---|---|
| Four files of tests of laptops that are off | They removed only the link, which the peer puts back, and so no copy was lost |
| The withdrawals of databases | They passed once `status` named anything. The name and the signed files must go again |
| A closed bundle of one file | No test of the door had one |
| A closed file that is removed or saved over | Its tests had gone, and the limit that took their place had none |
| A program that keeps opening the old database | Deleted. It now comes in every switch and loses no row, and holds the update only while the wait is on |
| A program with an empty file; one at the last of 450 databases | The first only read. The second might have had another file than its path names |
| Withdrawn files that come back, in two tests | `status` gave the wanted answer before the restarted peer had looked |
| A withdrawal while the peer leaves; a contact whose name gives no address; a version that must be read again as the next begins | They had no test through the program. The first no longer depends on a delay. The last passes in either order of the reading and the news |
| A cloned standby | It had no ignored publication, and was never stopped |
| An export with no label | Nothing checked that it is named and kept under three names, with or without a stale lock |
| The syncs of the last segment | A bound had replaced the exact count. That is now 7, where it was 3 |

### Whether the new tests can fail

The program was broken in 32 ways, and the nearest tests were run on each. The new tests caught 21, and the restored ones 3 more.

| Not caught at first | Outcome |
|---|---|
| The door is not matched just before the switch; the link is not pointed back where there is no exchange; a log that turns up in the last look is ignored | Each has a test now, which catches it |
| The sync of `OUT` after a withdrawal, or of the door's mode; sharing a file that has a writer; moving a lone file without its log; two of the three checks for a writer | Still not caught by the tests that were tried. By reading, a second guard does the same in each case |

`scripts/teeth` now has 34 mutants, and catches all. Twenty name the test that must fail. Two that the fault suite used to catch were missed at first.
`writer-check` must now remove a third guard, since the simulated disk has real leases. `reused-hash` fell on 38c7834 only at seed 154, and now at none of
the 420, so it names a test of `bundle_test`.

### What stays weaker

| Story | Why |
|---|---|
| A file that is closed, and then removed or saved over, came back closed. What was not closed stayed open | Only the door is remembered, and it closes the whole bundle |
| A reader who was added to single files kept that access | The same |
| A program that opens a database for writing many times a second held nothing up | If it comes in every switch, the link is pointed back each time. `--no-database-wait` ends that |
| An open, empty lock file held nothing up | In a folder that an earlier release left, it may be a database to be, so it holds the first switch |
| A database whose writers do not show held an update | It holds nothing now. Its rows are still checked, but only with a SQLite that resolves links. No test runs one from before 3.39: they check that the peer waits |
| A withdrawn backup that came back was removed, and a user's own folder of that name allowed a go | Demanded: both stay, are named, and prevent a go |
| A real folder in the lower layer of an overlay was updated | It is refused by name |
| An export with no label gave exit code 1 | It is named and gives 0. Nothing tells its bytes from sealed ones |
| A machine that was set up anew under another name counted once | Demanded: only a roster tells |

## A restored publisher's go

`test_a_peer_reads_the_record_of_a_publication_that_ends_after_it_has_lost` asked a restored publisher for a go on a version that it has no
record of. Such a machine is no longer a source, since it looks just like a former publisher in a cut-off camp, and the count stayed UNCONFIRMED
in 48 of 48 runs. The test now names the version, and still demands a go with no reasons.

## With casts and patches

A model that had written none of the changes read them. These tests are weaker than before, or than in 025a61c:

| Test | What it no longer shows |
|---|---|
| `test_database_storms.py` | That an update gets past writers who never pause. After 3 s without a switch they now come more seldom. It still demands every row |
| `test_waits.py`, the long search | Eleven reports of "checking files". One is enough once the held call counts as hung |
| `Urgent.*` | The limit of 1.25 on a sum of seeds. It failed at 1.30 beside a wired box, and now takes the median of five with equal laptops. The miss is a known issue |
| `Cast.SendsNoTrainWhereUnicastKeepsUp` | That nothing is multicast. A call of about 100 bytes is how a holder learns that unicast keeps up |
| `Duplicates.SoAreSmallFiles…` | 1.1 copies. This design gives 1.19, and the limit is 1.25 |

The fault suite's check that saved packets are recalled first now leaves out a broadcast's, which are logged unread. At first it also left out their check against held
segments. The reader caught that.

## From 07fa88a to 5b0ab78

The verdicts are model-labelled, by a model that wrote none of the changes. It read every changed line of an existing test, and the later edits of
tests that were new in this span. It ran only the thefts. Nobody else has checked what it restored.

### The thieves that ignore the records

In `revocation` and `stolen_key`, the thieves' programs first ignored the trust records from the start. After that failed, ca9437b1 let them do so only from the theft on.
**The test was right, and the product wrong.** Such a program still serves by unicast, and nobody has revoked it yet. It calls for a cast, but gives the key
to nobody, since it sees no neighbour with its own records. Each call renewed the honest peers' wait for that cast, so they never asked for unicast.
c5169c0a, which was made without this test, ends that wait after 10 s.

| `stolen_key`, seeds 1 to 20 | From the start | From the theft on |
|---|---|---|
| ca9437b1, and the commit before c5169c0a | Seeds 1 and 14 stall for the whole 15 minutes | Not run |
| c5169c0a | All pass | Not run |
| A later source, with that limit at an hour | Seeds 1 and 14 stall | All pass |

Restored: each seed now runs in both forms, since only the later one makes sure that a thief has a member's records. The last row is the mutant `awaited-cast` of `scripts/teeth`.

### The other fault tests

`tests/audit` is untouched. No existing limit, workload, timing, seed or line of the baseline changed in `sim/faults` or `sim/matrix`.

| Change | Verdict |
|---|---|
| `clean_stop`, `short_runs`, the thefts, relays and broadcasts arise only when named | As strict: the mixed seeds draw what they drew. But no mixed seed has a clean stop, so a kept verdict meets few other faults |
| A kept verdict need not have counted at the last stop, once that machine's records were harmed | A new check, whose excuse lasts for the rest of the seed |
| A relay that stores nothing need not finish | Demanded |
| Three mutants in `scheduling.toml` | They follow the code. Read only |

### Other tests

| Change | Verdict |
|---|---|
| `Causes.ACampWaitsForTheThinLinkOfItsGateway` asks for the right cause at 14 of 20 looks, not at its one look (b54e7adc) | **Loosened** in what it promises: the view may name another cause three times in ten. It is harder to pass by luck |
| The system test of an impostor with a member's name was deleted (73459296) | **Weaker.** `known_machines_test.cpp` has the rule, but no longer shows that `admit` finds out who answers |
| The resumed check counts a file's closes, not the disk's reads (fd9cd717) | Slightly weaker: it no longer shows that the first run read the file, and would miss a second reading through one descriptor |
| Two unlabelled peers 20 ms away made a site, and now it takes three | Changed with the product, for chains of relays. Both cases are asserted |
| A source refuses a second copy once one first copy is under way, not two | Changed with the product. It still checks both sides of the rule |
| A laptop that finds nobody exits after 15 s, not 10 | Changed with the product, so that `ACrowd.WaitsForABusyPublisher` passes unchanged. The test reads the product's constant, so it pins no time |
| `Schedule` may ask to look for hung jobs sooner, and again after a hang | Accepted: it now looks for progress. The hang is still named at 10 s and not at 9 |
| `site_test.cpp` lets a peer ask outsiders for nearer ones | Demanded. Every other message is still forbidden there |
| A path between two teams of a region loses packets on both links | A harsher network |
| Renamings, `via`, the fleet file's later format, commands of two words, the fuzzers | As strict |
