# A machine that a thief had revoked serves a lost laptop again (open)

**Found by** a model testing the latest fixes. A camp's box had heard the operator revoke a laptop, and a thief revoke the box. `key replace` had heard of neither.
The box then gave the laptop a bundle of the new key.

**Cause,** from reading. A machine that finds itself among the old key's revocations upholds none of them.

**Not tried.** Upholding the others. If the thief has revoked the publisher too, that would cut the machine off.

**Test.** `test_it_still_upholds_the_operators_revocation` is expected to fail.
