# Checking settings, served files, pushes and the quick count

A model that had written none of the code listed the promises, recorded real fleets while their machines failed, and read the changed tests.
It ran on 1eebd2fe, and again on a09d87d8. It saw no wrong byte, lost progress or false go, and it found one false alarm.

## The fleets

The audit ran 18 histories on the first commit and 9 on the second. All kept every promise. They had 299 power cuts and 990 writes by users.

A separate recorder, which is not in the repository, mixed the new features with the old. Each fleet had ten machines in network namespaces,
at 10 to 30% loss. One was a relay box, one lay behind it, one had only TCP, one had a disk of 22 or 28 MB, and four shared a channel with casts.
The publisher and one laptop began with the state that 5a6e004d stored, so bundles with SHA-256 segments were updated beside new ones with BLAKE3.

It ran 28 histories on the first commit and 12 on the second. They had 494 kills, 237 pauses, 198 cuts, 44 wipes and 53 edits, during 274 publications,
35 withdrawals, 249 settings and 20 replacements of the key. Twelve earlier histories served to mend the recorder, and are not counted.
There were also 74 directed cases on loopback, and 73 of them ran again.

## The promises

| Promise | What was checked | Broken |
|---|---|---|
| 1, 3. `complete` means the signed bytes of one version | 6,823 completions, and no machine was blamed | 0 |
| 2. Progress falls only by a discard | 23,397 reports, 3,818 of them after a cast and 1,690 by TCP | 0 |
| 4. A stalled machine resumes | All 40 fleets finished. The audit metered 16 resumptions | 0 |
| 5. Loss of 30% costs at most 1.5 times | The medians were 41.4 and 30.1 s on `field` (1.38), and 42.5 and 29.1 s on `radio` (1.46) | 0 |
| A go is true, also after a new `only` or `site` | 473 verdicts. The disks of 853 machines were read after 274 goes | 0 |
| A replaced key's settings are void | 20 replacements while a laptop slept, and a thief who signed settings apart | 0 |
| A reply has one version, and nothing changed, withdrawn or private | 32,336 replies with content, some slow or by range | 0 |
| `--push` gives 0 only if another machine has a verified copy | 29 exits with 0 and 2 with 1. Rival servers, and holders that were full, paused or wiped | 0 |
| An allowance and hours hold | Camps that were killed or wiped saved 1.78 to 1.97 MB of an allowed 2 MB | 0 |
| A count misses no running machine | 13 counts of 72 peers, of which 21 were paused meanwhile | 0 |
| Commands, sticks, users' edits, caps, one copy for each site | The audit's own checks | 0 |

Promise 5 is one run of each on the first commit, on six cores that were 95 to 100% busy. The test bed called all four runs valid.
The recorder did not cover power cuts, relays in a chain, FAT, revocations or trials. Only the audit cut the power, and it has no settings.

## What failed

- **Two machines that name only each other with `--peer` are cut off once another publisher has gone.** There is then no go, and every server
  of `--push` is such a publisher. It ended five of the first histories, and e70d9b1f does the same after a second publisher. With both machines
  in `fleet.toml` it never showed. It is now a known issue.
- Two counted histories ended with no go, and rightly so: the recorder had edited files of a version that was then withdrawn.
- Seven of the 13 counts lacked one to four of the paused machines. With e70d9b1f that was six of 12. The guarantees say that only a roster shows those.
- A holder that has just been killed can count for `--push`. Its copy was on its disk, so the answer was true.
- Five directed cases failed by their own fault. One took `--hours` to bind a neighbour on loopback, and one went on although its revocation had not
  taken effect. The other three were mended, and passed.

## Changed tests

These verdicts come from reading the differences since e70d9b1f.

| Change | Verdict |
|---|---|
| `NarrowPath` judges the median of 9 seeds, and not each of 6 | **Looser.** No single seed's time has a limit now, and [a median can replace nothing](changed-tests.md) |
| In mixed seeds, the office stays if settings are to be cleared | **Looser.** Up to a quarter of the seeds no longer lose their publisher. It could leave once the others have heard |
| It also stays until machines with no metered uplink hold everything | Demanded, since a metered link carries nothing for other sites |
| A cast's wait may be 45 ms, and was 30 | **Looser,** as a [chosen trade](../swarm/a-cast-holds-its-own.md) |
| A slow listener may log 0.36 of the bundle, and was 0.25 | **Looser.** By its author's figures it still fails without the mechanism |
| Five crowds are left out under sanitizers | **Looser** there, and the same elsewhere |
| The recovery probe waits for the plan | As strict on bytes. It allows a minute for 2 s, and now fails if no plan comes |
| Mixed histories wait to be in touch; `ByStreams` must finish; the order of a cast's datagrams | Stricter |
| The audit's excuse for a repeated command | Stricter. Each harm or wipe excuses one new folder, and only after it |
| The model's rank of a rollback | As strict. It follows the page on heads, which had that rule before |
| Seed 1762 became a named test | Stricter, since it needs no luck |
| Seed 100001 became a plain pass | Its bug had no test for about an hour, until 2b72d55f mended it |
| The deletion of a source is synced; the checker hashes as the blob says; the state folder is made first | As strict |
| The rollback tests begin with SHA-256 | As strict. They now cross the two hashes, and no longer roll back within one |
| `ReadingOnce`, `SmallUp`, full-size seeds, and the audit's downloads and pushes | As before, with additions. The audit's downloads do not check for withdrawn or private files |
| A version waits for its patch | Demanded by the new rule |
| Two expected failures about names and letter case now pass | Stricter. What is left of each bug has its own |
| A source is held at its tenth read; a walk of `_versions` is repeated | As strict |
