# Checking the twelve rules

The rules changed what several fault tests expect, and outdated some earlier scripts. Models that had written none of the code recorded real
fleets, read the changed tests, and tried for half an hour to break the rules. This entry keeps what they saw.

## Recorded fleets

Each run had 21 histories of the audit, 12 of nine machines and 4 mixed ones, with kills, power cuts, full disks and 30% loss. None used exFAT, NTFS or an upgrade.

| Commit | Result |
|---|---|
| 0b765575 | Every promise held. Promise 5 gave 1.41 to 1.47 |
| d1ca443f | Three histories failed. A go stood over withdrawn files, because a withdrawal had lost a tie and was forgotten: mended in 3e8b33f0. `import` installed an outdated stick, and the audit took that for going back (siege 54255303). A command never ran to its end (workday 54255303). That one is untraced, and its record was deleted by mistake |
| 8f6792c5 | No wrong byte, lost progress or false go. Promise 5 gave 1.39 to 1.48, with the worst on a cast. In one history, six counts of 15 s in a row stayed at "counting" with all six laptops verified |

The last failure is untraced. By reading, a count waits up to 40 s while a card is contested or a list of heads is awaited. A laptop had been restored
and then revoked, so it could neither be shown its other card nor give its list. That code is unchanged since 5a6e004d.

`import` now gives 1 for an outdated stick, but the audit's `sticks_carry_versions` still flags such a history.

## Changed fault tests

| Change | Judged by a second reader |
|---|---|
| Operators no longer publish again after a refused rollback | Stricter |
| `short_runs` cuts the power after only its first six runs | As strict on safety. Weaker on finishing, since no reading outlasts a boot |
| `every_call_test` lets a database folder's name be missing while a durable way back exists | Weaker, as that rule intends |
| `every_call_test` on drives with no exchange | Stricter on lost saves, with two new excuses |
| The recovery probe waits 2 s more for the store's plan | The same assertions, but a change of timing after a failure. It should wait for the plan itself |
| The audit's operators follow the guide | No limit, seed or fault changed. Its check of repeated commands is looser than it need be |
| Mixed histories accept a cut-off signer's refusal | Weaker at first, and narrowed in 6e33aff8. A second reader found two gaps. The refusal must now exit with 2. But once the signer or the office has been stopped, a passing wrong refusal is still excused until the next calm |

Of 91 earlier scripts for losses, wrong answers, leaks and stalls, 86 pass. Four roll back without a version while cut off, and pass once they name it. One opens
`OUT/NAME` on exFAT. Each has a test of the same promise in `tests/system`, which a second reader has compared with it.

## Trying to break the rules

That gave ten finds, six of them new with the rules, and no lost data. Five of the six came from the fixed links. Six are mended, and three in part.

One stays: a rollback that has missed a withdrawal brings the files back, under a no-go. I tried ranking a rollback below any other head with its number.
That is one more term in `SignedHead::supersedes`, and it failed its own test. The census and the verdict each repeat that order, on a list
that does not say which head is a rollback. It needs that list's format changed, and the order written once.

## Mixed seeds

Beyond the 40 seeds that CI runs, about 1% failed before the rules. After five more fixes, 399 of seeds 3001 to 3400 passed. Seed 3359 showed a `status` of
0 bytes in the first moment of a withdrawal, and replays only at f7dd6568. Seed 1556 stalled behind relays, and replays only at 0ba4986c. Neither is traced.

## What the rules cost

They were expected to delete about 1,000 lines. `src/` grew instead, from 96,204 lines to about 98,000.

## Made strict again

| Check | Now |
|---|---|
| The recovery probe | It waits for the plan itself, within the minute that bounds each of its waits. A store that had reported saved bytes and makes no plan is a new violation |
| The audit's repeated commands | A second run needs a folder that no earlier run had, and a harm since the last folder or version came. Any harm in the machine's past used to do. Two new cases of the checker fail with the old rule. Two sieges and a workday pass it. In siege 2, on an overloaded machine, a peer exited with 0 unasked, which is untraced |
| A refused rollback in mixed histories | No refusal is excused unless the signer is apart. After a restart the history first waits until `status` says that the machine is in touch. Seeds 1 to 8 pass |

## Checks that were wrong

| Check | What it showed | Now |
|---|---|---|
| Mixed seed 117, "it changed the published /source/2" | The user's deletion of the published folders was never synced, and a power cut brought back a part | The deletion is durable. The check is unchanged, and the seed runs in CI |
| Mixed seeds 101, 1025 and 1052, with settings forced on | The model lacked the [order's](../../../docs/internals/formats/head.md#order) rule that a rollback loses to new files or a withdrawal of its number | The model has it. It used to accept a rollback that beat new files |
| Siege 1, `hooks_run_once` | After the output folder was wiped, the command rightly ran for the copy that was fetched again | A wipe after a success excuses one run in one new folder. Four cases of the checker bound that |

Mixed seeds 1 to 200 and sieges 1 to 3 pass with these changes.

The unasked exit in siege 2 is still unexplained. By reading, that peer's options let it give 0 only after SIGINT, SIGTERM or SIGHUP, and neither the
recorder nor a peer sends one unrecorded. Other work ran on that machine. A fetching peer lived through 300 pauses. The log does not name a signal's sender.

## The scripts again, at 1eebd2fe

Of 100 scripts, 94 pass. Two of those ran at b8f05f7b. The five above are outdated as before. `random_faults` now is too: it
takes any `discarded` event with "hash" in it for a failed check, and since aafd800d each has the field `content_hash`. Its fleet settled in all three
runs. In the one whose events I read, each discard was for an edited source or a replaced version. One of the 94, `short_queue_caps_a_fast_link`, first
took 14.4 s against its limit of 12, beside seven other scripts and a build on four cores. Alone it took 6.8 and 7.0 s.
