# Checking the fast path

The work on speed since 2a338353 added threads, larger symbols, counted ranks, TCP and several uplinks, and changed the store. This is
a check of 7b0e55cf against the [promises](../../../docs/reference/guarantees.md). The verdicts are model-labelled, by a model that wrote
none of the code. The machine was overloaded except during the races. No history shows a wrong byte, or progress that fell unannounced.

## What ran

| The [audit](../../../tests/audit/README.md) | Seeds | Passed |
|---|---|---|
| Storms on ext4 and XFS | 91101-91112, 91121-91132 | 23 of 24 |
| Storms at scale 16 | 91161-91164 | 3 of 4 |
| Sieges on XFS and ext4 | 91141-91146, 91151-91156 | 11 of 12 |
| Workdays on ext4 and XFS | 91001-91006, 91011-91016 | 12 of 12 |
| Outages, stalls, meters and roll calls | 91021-91022 | 8 of 8 |
| Races and satellite, where 30% loss cost 1.41 to 1.44 times | 91201-91202 | 4 of 4 |

Further storms, which are not in the repository, used the audit's recorder and checker. All had kills and power cuts.

| Storm | Passed |
|---|---|
| UDP cut in mid-transfer, so that laptops go by TCP | 3 of 3 |
| Two uplinks that fall silent in turn | 3 of 3 |
| Paths that narrow and widen, judged at 1,088 bytes a packet | 3 of 3 |
| 600 MB with no cap on the rate | 3 of 3 |
| Eight bundles on tight disks | 5 of 6 |
| A LAN with multicast, and capped laptops | 4 of 5 |
| A site whose members' own links are the limit | 2 of 2 |

Four first tries tested nothing. Three cut UDP to contacts on loopback, which are never dialled by TCP. In the fourth, the recorder read events
over 10 s late. A cast's unicast lane was not reached. Nothing shows whether deputies or solver threads were at work.

`publish` ran after 13 kinds of hidden edit on ext4, XFS, tmpfs and an overlay. They included forged dates, mappings, holes, and a damaged memo.
It always signed what a fresh publisher signed for a dense copy.

## What failed

| History | Cause | Outcome |
|---|---|---|
| Storm 91132 | `discarded` followed `complete`, but meant a rival with the same number. The event could not say so | aafd800d adds the content hash. That seed and six new ones then passed, and all 58 such events named a published hash |
| A LAN with multicast | Four laptops followed a caster with 60 kbit/s for 240 s, beside a holder with 3 Mbit/s. A second run of that seed passed | Open. It also happens with no fault at 30% loss, and at 2a338353, but not without loss |
| Eight bundles | A half-fetched version gave its room to an unrelated successor, and announced that | The checker did not know that the disk was tight |
| Storm 91161 | The recorder read a `complete` 5 s late, and found the whole of a later version | The recorder's lag. That one claim is unjudged |
| Siege 91144 | After a power cut, the disk gave I/O errors even at its top | Probably a hook still held the old mount. Not traced |

## Changed tests

No fault test of 2a338353 has a new seed or timing, and the matrix's baseline only gained rows. The change from 1,152 to 1,376 bytes is one of
unit. It adds 3.6 kB to the allowance of `saved_packets_count`. Changes up to 91d68edf were read.

| Test | Change | Verdict |
|---|---|---|
| `NarrowPath.CostsNoMoreBytes…`, which is new | 40 MB became 80 MB after a seed failed | Looser: the cost of finding out counts half |
| `NarrowPath.ACamp…`, which is new | 24 MB became 48 MB before its first commit | Probably the same |
| `ByStreams.AThinLinkIsTriedOnce…`, which is new | 12 MB became 45 MB, and "finished" became "over 30%" | Looser: it need not finish |
| `test_one_of_two_bundles_finishes_on_exfat…` | After a failure, it waits on past two warnings, and then verifies | Looser on the room changing hands, and stricter on the bytes. The failure's cause is only inferred |
| `test_a_former_folder_may_be_deleted_whole` | The withdrawal now waits for the operator | A changed rule, on the safe side |
| `SmallUp.HoldsFromTheStart…` | No longer asserts that a small cap is not taken for a narrow path | Looser |
| `test_segmented_sends_that_start_failing…` | Deleted | Only a unit test has that fallback now |
| The simulator's processor | Charges a cast's member for intake only on useful packets | A kinder model. No older test seems to depend on it |
| The store's harness | Keeps 1,152 bytes, after tests failed at 1,376 | The old workload. The fault suite's drawn bundles also never have 1,376 |
| `HeldLink`, `Datagram::by_tcp`, the audit's example, its matching of `discarded`, and the rival rollbacks | | As strict, or stricter |

## Weaker promises

Promise 5 now excludes TCP. Two former bugs are now limits: a brief mount under an `--on-complete` run, and a drive that was copied block by block.
The README no longer says that a publisher that missed a withdrawal can bring the files back, which `publish` still can.

## After the last mends

Another model that had written none of the code recorded six storms, three sieges and three workdays on a18ef4f8. All kept every promise. It also read the two baselines that were recorded again, and found both looser.

| Case | What got worse |
|---|---|
| `tcp/sources=3,queue=1000,later=0` | The peer's median share fell from 0.41 to 0.39, and TCP's rose. Seed 38 gives 0.30, untraced. The baseline is now of seeds 1 to 20, since that seed would void the check of the worst run |
| `weak/processor` | Starved peers want less and are slowed less, as larger packets cost less. They also serve 0.24 of what others do, where they served 0.17 |

No limit changed. Mixed seed 1762 no longer shows the trial that is stuck between two NATs, so that open bug has lost its test.

## Made strict again

| Test | Now | Seen |
|---|---|---|
| `NarrowPath.CostsNoMoreBytes…` | 40 MB again, with the same limits and seeds | Passes |
| `ByStreams.AThinLinkIsTriedOnce…` | It must finish its 45 MB at the old 25 s for each MB, with no second try in all that time | Passes |
| `SmallUp.HoldsFromTheStart…` | The status no longer tells of a narrow path, so the test counts symbols. Narrow ones would be 26% more, and 0.5% is allowed | Passes with 0.45%. My first allowance of four symbols was too small: 2,920 came, where the bytes fill 2,907 |
| The fault suite | Seeds from 100,000 on have 1,376 bytes, so that no old seed changes. CI runs 36 of them | All passed at first. At ad27f43c, mixed seed 100001 leaves one machine on a thief's version for good. [A sleep had passed for a round trip](../../bugs/bug-sleep-passes-for-a-round-trip.md) |
| The store's harness | Its 285 tests without a parameter also run at 1,376 bytes. Setting `KESTREL_FULL_SIZE` does that for any | One failed: `ReadingOnce.NorDoCopies…` read 1.48 bundles against a limit of 1.2. It has since come within the limit, and is a plain test. Neither the cause nor the cure was traced |
| The room on exFAT | Unchanged | The old form failed 1 run of 8, so it cannot be a strict expected failure. It is a known issue |

That run's log confirms that the room changes hands. One bundle was refused with 19.8 MB free and 17.7 MB kept for the other. In the same second
the other was refused, with 15.9 MB free and a need of only 13.2 MB. By reading, `Room::refuse_all_over` had judged it by its earlier need.
