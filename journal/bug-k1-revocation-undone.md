# `key replace`, or `revoke` after a restore, undid a revocation

**Found by** models testing keys and enrolment.

**How it showed.** A key was replaced on a machine that had not heard of its last revocation. Or a restored publisher revoked a second laptop. Either way the first got the next version.

**Cause.** A retired key's entries are dropped, and the replacement repeats only what it knows. And a new policy overwrote the line of `fleet.toml` that showed the gap.

**Fix.** A state folder notes each revocation that it loses with a key. Before it signs a version, it signs its own again with the new key, and refuses while another's is undecided. At a gap, `revoke` still signs, but leaves `fleet.toml` alone. `key replace` leaves a note that stops `publish`.

**Test.** `test_lasting_revocations.py`.

**Cost.** A publisher that heard a thief's revocation which the replacement missed must admit that machine before it publishes. Until the next version or `revoke`, the lost laptop can fetch the versions that were kept.

**What failed.** At first both commands refused at a gap. That held up the replacement of a stolen key during a partition. Peers cannot simply go on honouring a retired key's revocations, since a thief could then shut out the fleet.

**Still open.** Until it is signed again, the revocation does not hold on any peer, which has no key to sign with. `test_open_keys.py` shows that. The signer's own peer could honour its list meanwhile.
