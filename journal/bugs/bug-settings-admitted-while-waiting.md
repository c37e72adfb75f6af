# `key list` said admitted while the peer waited

**Found by** a model working through an operator's week. A spare was given the current `fleet.toml`, as the manual said.

**Cause.** The peer reads that file at its start, the command read the one on the disk, and no advice named the restart.

**Fix.** `key list` asks the running peer, and the advice names the restart. Reading the file again would not help the service, which sees a copy.

**Test.** `test_reach_of_settings.py::test_a_peer_that_waits_is_not_called_admitted_by_a_fleet_file_that_it_has_not_read`. No cost was seen.
