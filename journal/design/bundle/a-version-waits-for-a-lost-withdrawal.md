# A version waits for a lost withdrawal

**The problem.** Of two withdrawals that were signed apart, the higher number wins, and so does the version that follows it.
[No order of heads can end that](a-withdrawal-comes-before-any-number.md).

**The rule.** A machine that has a protest for a withdrawal does not begin a version against which that protest stands. The order is unchanged, so the head
travels and the fleet does not split. Nothing is deleted, and the machine gave no go in that state already. The check is in the store, so it holds for sticks too.

The wait ends with the protest: a head names it, its signer accepts the loss, or a later withdrawal arrives. Machines that only get sticks hear no repeats. So
a signer now names such protests and its own last withdrawal without a running peer, and `import` forgets a settled one.

| Option | Why it lost |
|---|---|
| The signer of the lost withdrawal signs again by itself | A peer has no key, and that machine may be off |
| Refuse the head | The signer of the lost withdrawal would not learn the number that it must pass |
| Remove an installed version because of a protest | One laptop that returns with an old withdrawal could delete a fleet's bundle |
| Each machine keeps a set of withdrawals | It is the whole fix, and touches every comparison of heads |

**Costs.** A laptop that returns with a withdrawal that nobody else heard now waits for a publisher, if the name has been withdrawn and published again since.
A waiting machine does not pass the files on.

**What remains.** Only a machine that goes from the lower withdrawal straight to the version is protected.

- One that has installed the version keeps it when the lower withdrawal arrives (`test_nor_on_a_laptop_that_has_it_first`).
- By the code, so does one that has passed from the lower withdrawal to the higher, or to a version that followed the lower. It then has no protest for a withdrawal.
