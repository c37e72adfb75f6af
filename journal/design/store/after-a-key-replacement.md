# After a key's replacement, only what a trusted head vouches for is shown or kept

**The problem.** Three guesses left a thief's files shown, or withdrawn ones on the disk. Two expected failures and a unit test showed them.

- A tree whose head was on record nowhere was taken for honest. That is what 0.3.0 installed, once the state folder is lost.
- A version whose id began like an ancestor of the operator's own stayed shown. Four bytes can be matched by signing often enough.
- A laptop kept its old version as the previous one, although the only head that told of its withdrawal had been a thief's.

**The rule.** Once a key has been replaced, a tree keeps its name only if a trusted head is on record for it. Hiding deletes nothing. A version from before the
replacement stays as the previous one only if it is the direct parent of the new one, by its number and by its id. Patches from before the replacement go with the first version after it.

| Option | Why it lost |
|---|---|
| Longer marks for ancestors | The heads that matter were signed by earlier releases |
| Hide a tree with no head only once a trusted version of that name is heard of | A thief's own bundle never gets one |
| Carry out an untrusted floor | The thief could then make every laptop with an edited file prevent a go, or remove the only version |
| Go by the parent's mark alone | A publisher that heard the thief's head, but never held it, names the older version as its parent and skips the numbers between |

An earlier try at the last part was given up because a test demanded that the previous version outlast a thief's withdrawal. But a previous version is only a saving.
That test now asks what matters: a user's changed file stays either way, and prevents a go only if the office withdrew the bundle.

**Cost.** A laptop that is far behind, or has lost its state folder and has only an earlier release's tree, shows nothing of that bundle until a trusted version is whole.
The hidden tree gives its bytes to that version: in the test, under 1,000 packets arrive for 2 MB.

**What no program can avoid.** If only a thief's head tells of a withdrawal, the laptop's disk and all trusted records are just as if there had been none. So what a peer
must keep without one stays, under a go: files that a user has changed, copies in former output folders, and bundles that `--only` leaves out.
Likewise a real folder from a release before 0.3.0, with no record and no door, is byte for byte a user's own folder, and is not hidden.

**The simulated thief.** The `stolen_key` fault passed with a thief whose revocation has no policy, which `kestrel revoke` never signs. With a policy, 12 of 12 seeds
failed, since the thief's victim stayed shut out. That is the known stall, which `admit` ends, and no seed broke another check. The fault now has a third run with such a thief,
a replacement that repeats the revocation as the command does, and the `admit` that the command asks for. It passed 60 of 60 seeds.

**Tests.** `tests/system/test_untrusted_without_records.py`, `test_colleagues_withdrawals.py` and `test_missed_withdrawals.py`.

**Deleted.** `forebears`, its use and its test: about 75 lines. Tokens in old trust records match no id, and so do nothing.

Supersedes: bug-new-thief-hides-a-colleagues-withdrawal.md
