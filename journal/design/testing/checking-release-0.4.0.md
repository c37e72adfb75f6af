# Checking release 0.4.0

A model that had written none of the code listed the promises, recorded real fleets while their machines failed, and read the changed tests.
It ran on 621a4191, and again on the source of 0224e312. The real fleets broke no promise. Fresh seeds of the fault suite found three stalls and two wrong answers.

## What ran

| Recorder | 621a4191 | 0224e312 | Faults |
|---|---|---|---|
| The audit | 54 histories | 12 | 614 power cuts, 504 pauses, 108 cuts, and 3,950 writes by users |
| A separate one, with 10 or 15 machines | 24 | 20 | 327 kills, 147 power cuts, 179 pauses, 191 cuts, 27 outages of a camp, 39 dead uplinks, 33 wipes and 48 edits. 79 faults struck a caster |
| A camp of six that gets 900 MB | | 3 | Six kills of the caster. In one run none was found casting, so none was killed |
| The fault suite | 200 mixed seeds | 150 mixed and 500 plain | All seeds but 1 to 100 were fresh |

The separate fleets mixed casts, a relay, TCP, two uplinks, a tight disk, served files and the stored state of 5a6e004d, at 10 to 30% loss. They saw
279 publications, 35 withdrawals, 202 settings and 22 replacements of the key. Both scripts are in [a patch](checking-release-0.4.0.patch).

## The promises, on real processes

| Promise | What was checked | Broken |
|---|---|---|
| 1, 3. `complete` means the signed bytes of one version | 12,409 completions, also of downloads that were edited under way | 0 |
| 2. Progress falls only by a discard, and survives a power cut | 77,560 reports, and 636 copies that were read after a power cut | 0 |
| 4. A stalled machine resumes | Every fleet finished. The audit metered 16 resumptions | 0 |
| 5. Loss of 30% costs at most 1.5 times | 1.42 in `race` and 1.39 in `satellite`: one run each, on 621a4191 and busy cores | 0 |
| Another member takes over within seconds | Within 9 s of the last kill in a row, the large camp had its full rate again | 0 |
| A go is true | 441 verdicts. The disks of 891 machines were read after 206 goes | 0 |
| A reply has one version, and nothing changed, withdrawn or private | 21,941 replies with content | 0 |
| `--push` gives 0 only if another machine has a copy | 37 pushes, and 14 in the audit | 0 |
| `--priority` alone makes no version | 47 publications | 0 |
| Commands, sticks, hooks, users' edits, caps, one copy for each site | The audit's own checks | 0 |

Six histories raised an alarm that was the recorder's own. None was run again.

- Three failed the old check of sticks, which b642c24e replaced. The same histories pass the new one.
- The recorder cut a disk's power 40 ms after a `complete`, while it was reading that copy. The copy was whole after the cut.
- A paused peer exited with 0, in the second in which the shell that had started the recorder ended. A small script showed that a stopped process then gets SIGHUP.
- One siege, which is not counted, ended when a disk still failed every call after its power cut. Probably another process had kept it mounted. `status`, `verify`
  and `publish` all reported the error. The checker then crashed on the nulls of that `status`.

Revocations, trials, FAT, chains of relays, broadcasts and crowds with no cast were left to the simulator. Promise 5 was not measured over TCP, where it is known to fail.

## What the fault suite found

| Seed | What happened | Outcome |
|---|---|---|
| Mixed 59 | Under `up=8kbit`, short messages filled the cap, and no handshake left for 900 s. The fleet split, and never heard that the cap was lifted | Fixed in 0224e312 |
| Plain 50111 | A patched download lost a segment, and then stayed at "checking" | Fixed in 7771c50a |
| Mixed 8114 | After `--only` is widened on a full disk, `status` still calls the bundle left out, and `verify` gives 0. The real program did the same. The fleet's view was right | Fixed in 0df9db91, but for the moment before the peer first tries that version |
| Mixed 7020 | After a kill in a switch on FAT, `verify` blames a sound file. Its exit code is right | A known issue |
| Mixed 8108 | A laptop with only TCP never gets a version. A first contact had gone on to a later trial | Open. It looks like the known issue of seed 267, but no machine had left |
| Mixed 7022, 7086 | A camp that only listens has a laptop whose receiving uplink, or whose UDP, is gone for good | The suite draws a fleet that cannot finish |

CI runs about 55 mixed seeds, and 6 of these 350 failed. So a green CI says little about the next hundred seeds.

## After the last fixes

The check was repeated on d6bbc74b. Real fleets broke no promise in 28 histories, with 2,917 completions and 105 power cuts. Two camps with 900 MB lost their caster three
times each, and every copy was exact. Of 200 fresh seeds of the fault suite, 199 passed. Mixed 8334 draws a listener that cannot finish. In two of six sieges a disk stayed dead
after its power cut, and the checker crashed. That is probably the recorder's fault, and they are not counted. Promise 5 was not measured again.

## Changed tests

No baseline was recorded again after b0f73029, and no changed test was found to assert nothing.

**The fault suite is stricter than at 5a6e004d on safety, and looser on finishing in one point.** `short_runs` reboots its machine only in the first six runs,
since [no reading outlasts a boot](../store/no-reading-outlasts-a-boot.md). The office does leave again: in 29 of seeds 1 to 100, and in 25 of seeds 7001 to 7100,
of which six had settings.

| Change | Verdict |
|---|---|
| The test of a policer's drops became an expected failure after it failed | **Looser.** The product is no worse: 24 seeds average 9.9 to 10.0% before and after |
| A push to a wiped first contact was an expected failure, and now asserts the warning | **Looser.** The bug became a limit. Its expected failure has since been restored, unchanged |
| The new narrow seeds lost their camps that only listen, after one failed | **Looser** than their first form. On a path that drops fragments, such a camp never finishes |
| The limits of 1.3 for a path that narrows under way, and of 0.25 for a slow listener, are expected failures. Four crowds skip the sanitizers | **Still looser** than at 5a6e004d |
| An import that leaves its machine behind must give 1 | The old check contradicted the page on events. As strict |
| A simulated caller's stream has its own way | The model was wrong, and now matches the program. As strict |
| The room on exFAT; a path that is narrow from the start | As strict as at 5a6e004d again |
| The audit asks for private and withdrawn files | Stricter: 311 and 339 requests. Odd seeds have fewer bundles to download |
| The gap on NTFS is sought by a barrier | Stricter, since it needs no luck. It watches the call and not a reader |
| Expected failures that now pass: exit codes, a broadcast's hours, `status`, imports, `--priority`, `set` | Stricter |
| Those of `admit` and `revoke` now ask for better words, and not for other behaviour | Weaker wishes, but new in this span |
| `--number` in place of `--priority`; the larger socket buffer; the manual's examples; the sanitizers' shorter stacks | As strict |
| `Streams.AreNotTriedOnAPathThatIsSlowAndLossy` failed | Unchanged. The product was mended |
