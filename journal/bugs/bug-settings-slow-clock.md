# A slow clock lost a setting in silence

**Found by** a model testing `kestrel set`. A second publisher, ten minutes behind, signed while its peer was off. Its own view said `applied` and GO.

**Cause.** Dates order settings whose signers have not heard of each other, and nothing told that case from a deliberate change.

**Fix.** Each entry names the serials that its signer had seen, and a state folder notes what it has set. If that lost unseen, `set`, `fleet` and the log say so there, and
its view judges by what it set. Asking the fleet before signing would have made each `set` wait, and left the case of a publisher that is cut off.

**Test.** `test_reach_of_settings.py::test_a_signer_whose_setting_lost_unseen_is_told_and_gives_no_go`. An entry grows by up to 200 bytes.
