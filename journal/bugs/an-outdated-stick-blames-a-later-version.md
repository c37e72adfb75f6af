# An outdated stick's withdrawal is held against a later version

- **Found by** a model testing the fix for [a stick's withdrawal](a-sticks-withdrawal-missed-an-unrecorded-bundle.md). It is open.
- **How it shows.** A laptop has lost its state folder, and `only` has dropped a bundle whose version an added key signed. An outdated stick brings an earlier withdrawal.
  `import` and `verify` give 1, and ask for the sound files to be deleted, even after a current stick. Nothing is deleted.
- **Cause.** By reading: the withdrawal gets a ledger while that key is unknown, and a later import does not look at the drive again for a bundle that is left out.
- **Test.** `tests/system/test_travelling_drives.py`, `test_a_current_stick_clears…`, which is expected to fail.
