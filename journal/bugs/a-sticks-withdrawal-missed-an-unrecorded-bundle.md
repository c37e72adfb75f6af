# A stick's withdrawal missed a bundle that only the drive knew

- **Found by** a model testing the operator's tools, in random histories of sticks and restores.
- **How it showed.** `only` had dropped a bundle, and the state folder was lost or restored. A stick brought the withdrawal. `import` and `verify` gave 0, and `OUT/NAME` still showed the files.
- **Cause.** `import` ended only the bundles that had a ledger. The test for withdrawn files left out the heads that an import had not wanted.
- **Fix.** `import` also ends each withdrawn name that has files in the output folder, as the peer does. Those heads now count for that test.
- **Test.** `tests/system/test_travelling_drives.py`, `test_a_sticks_withdrawal…` and `test_verify_finds…`.
