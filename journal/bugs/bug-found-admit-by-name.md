# `admit NAME` let a stolen laptop back in

**Found by** a model testing the operator's tools.

**How it showed.** A spare had its name and was off, and the key had been replaced since. The command admitted the revoked id.

**Cause.** Admitted machines that are off are passed over, and a replaced key's revocation can be lifted.

**Fix.** A revoked machine is admitted only by its id.

**Test.** `test_after_a_replacement_only_its_id_admits_a_revoked_laptop`.

**Cost.** Machines that a thief revoked need their ids, which `key list` gives.
