# A machine that a thief had revoked served a lost laptop again

**Found by** a model testing the latest fixes.

**How it showed.** A camp's box had heard the operator revoke a laptop, and a thief revoke the box. `key replace` had heard of neither. The box then gave the laptop a bundle of the new key.

**Cause.** A machine that found itself among the old key's revocations upheld none of them.

**Fix.** It upholds all but its own. `status` now names them, with the way out.

**Test.** `test_a_box_that_a_thief_has_revoked_still_gives_the_lost_laptop_nothing`.

**Cost.** If a thief revokes a whole camp, [one machine at a time](bug-new-thiefs-victims-shut-each-other-out.md) and out of the replacement's hearing, its machines take only from those that were not revoked, or the one that replaced the key, until `admit`.
A thief's entry and the operator's have the same signer and form, so [only the operator can tell](bug-k1-revocation-undone.md).
