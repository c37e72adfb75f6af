# `key replace`, or `revoke` after a restore, undid a revocation

**Found by** models testing keys and enrolment.

**How it showed.** A key was replaced on a machine that had not heard of its last revocation. Or a restored publisher revoked a second laptop. Either way the first got the next version.

**Cause.** A retired key's entries are dropped, and the replacement repeats only what it knows. And a new policy overwrote the line of `fleet.toml` that showed the gap.

**Fix.** Each machine that had heard of a revocation upholds it when its entry goes with a key, until a publisher revokes or admits that laptop. Before it signs a version, it signs its own again
with the new key, and refuses while another's is undecided. At a gap, `revoke` still signs, but leaves `fleet.toml` alone. `key replace` leaves a note that stops `publish`.

**Test.** `test_lasting_revocations.py`.

**Cost.** A thief's revocation that the replacement missed looks just the same, so it holds too where it was heard, until `admit`. Two rules bound that. The replacement lets in the machine that makes it.
And a machine [does not uphold an entry that names it too](bug-new-thiefs-victims-shut-each-other-out.md).

**What failed.** At first both commands refused at a gap. That held up the replacement of a stolen key during a partition. Then only publishers remembered, and the laptop was a member until their next version.
Passing the dropped entry on would tell the other machines, but 0.3.0 drops it, so its records would never agree with ours, and it would get no cast's key.

A model testing the fix revoked a laptop again that had been admitted after an earlier replacement. That replacement's old word passed for a ruling, so now it counts only while it shuts the laptop out.

The same tester had a thief revoke the publisher, which then upheld nothing and signed. `publish` now goes by all that the machine has heard.

**Still open.** A camp that heard a thief revoke its only source stays cut off until `admit`, and only its own log says why. It holds just the entries that it would hold had the operator revoked that source,
so ending this stall brings the leak back. `test_open_keys.py` shows it.
