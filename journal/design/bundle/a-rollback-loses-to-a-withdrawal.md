# A rollback loses to a withdrawal of the same number

**The problem.** Once peers took a rollback as any publication, a publisher that had missed a withdrawal could bring the withdrawn files back. Both heads had
the same number, and the one with bytes won. The fleet gave no go, but the files were on every laptop again.

**The rule.** Among heads of one number, new files go first, then a withdrawal, then a rollback, and then an empty version. `bundle::Rank` has that order.
It had been written three times: for heads, for a list of heads, and for the watcher's table. Cards and lists gained one bit each.

| Option | Why it lost |
|---|---|
| A withdrawal wins every tie | It needs no new bit. But a fleet that settled on a colleague's new files under an earlier release could lose them at the upgrade |
| A rollback is void below any known floor | A lower head would then forbid a higher one, and peers that had heard different heads would split again |
| Put the rollback's rank after the audience's | That makes a circle: a trial beats a withdrawal, which beats a rollback for all, which would beat the trial |

**What remains.** A publisher that signs twice while it is cut off has the higher number, and wins. It has then said twice what it wants, and there is no go
until a publisher has heard both sides.

**Tests.** Two in `test_rival_rollbacks.py`, which fail without the rule. One of them used to assert the opposite outcome.
