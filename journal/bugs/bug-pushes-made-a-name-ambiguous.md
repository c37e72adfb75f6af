# Pushes from several state folders made `revoke NAME` ambiguous

**Found by** a model testing revocations.

**Cause.** Each state folder has an identity, and each was taken for a machine.

**Fix.** If none of the identities with that name is in the fleet's view, `revoke` takes them all. It still asks for ids if one is a peer, or if only some are revoked, since a new server may have the name.

**Test.** The last of `test_true_reports.py`. No cost was seen.

**Not chosen.** A flag on each acquaintance needs a new stored format, and misses the pushes that 0.4.0 has met.
