# A withdrawal comes before any number

**The rule.** Each head names the last withdrawal that its signer knew of. Heads are ordered by that, and then by number. So the order stays total, every
machine settles on the same head whichever came first, and a version that missed a withdrawal is withdrawn like those before it.

| Option | Why it lost |
|---|---|
| A withdrawal wins ties | A publisher that signs twice passes it |
| Order by the floor, which heads have already | A fleet that has settled on a version which passed a withdrawal would lose it at the upgrade |
| Each machine hides what its own withdrawals forbid | Machines that had heard different heads would split, and the withdrawal would stop travelling |

**A wrong guess.** At first a new key's version left out the last withdrawal of a dropped head. Whatever compares heads without weighing them then took the
thief's for the winner. It now counts for the order, and only the floor forbids anything.

**Costs.**

- A machine's version number can fall, when it had installed a version that missed a withdrawal.
- A withdrawal from a publisher that is far behind ends the fleet's later versions too.
- `--number` no longer makes up for a lost state folder if the name was once withdrawn. The publisher must hear from the fleet, or withdraw with a higher number first.
- Heads, cards, lists and the record of a publication gain a number, once a name has been withdrawn.

**What remains.** A withdrawal that an earlier release signed has no such force until `withdraw` is run again. Of two withdrawals that were signed apart,
only the one with the higher number counts, so what follows that one stands. Its fleet gives no go, as for any ignored publication, and
[machines that heard the other one wait](a-version-waits-for-a-lost-withdrawal.md).

**No order can end that.** Let each of two publishers withdraw and then publish again. Each new version must win over its own withdrawal, and lose to the other, which
is a circle. Ordering withdrawals by date would pick the better of the two, but would let a wrong clock bring files back. What is left is for each machine to keep a set
of withdrawals, which is the last option of the table.
