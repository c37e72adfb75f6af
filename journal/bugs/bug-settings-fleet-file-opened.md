# `revoke` opened the fleet file to its group

**Found by** a model testing lock-outs. The file had an access list for one user.

**Cause.** The rewrite kept the mode, whose group bits were the list's mask, and dropped the list.

**Fix.** It copies the list before the mode.

**Test.** `test_reach_of_settings.py::test_a_rewritten_fleet_file_keeps_its_access_list`. No cost was seen.
