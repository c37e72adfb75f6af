# `admit NAME` let a stolen laptop back in

**Found by** a model testing the operator's tools.

**How it showed.** A spare had its name and was off, and the key had been replaced since. The command admitted the revoked id.

**Cause.** Admitted machines that are off are passed over, and a replaced key's revocation can be lifted.

**Fix.** A revoked machine is admitted only by its id.

**Test.** `test_after_a_replacement_only_its_id_admits_a_revoked_laptop`.

**Cost.** Machines that a thief revoked need their ids, which `key list` gives.

**Later.** A first deployment revoked a laptop, deleted its identity, and was refused `admit NAME`, which `fleet` had just suggested. To prefer the waiting
machine would be simple, but a thief who deletes the identity gets just that: a waiting machine with the revoked name. So the refusal stays. It now says why, and
gives the whole command, and `fleet` suggests the id.
