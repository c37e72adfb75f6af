# A laptop went back behind the version that it had installed

- **Found by** a model testing the core, and a model testing the operator's tools.
- **How it showed.** With a new `--out`, or with a lost state folder, a stale neighbour's v1 took the place of v2. This is probably the fall from 19 to 17 that was seen once before.
- **Cause.** Only the ledger's present place said that a version had been whole.
- **Fix.** A version that was once proven bars earlier ones. The output folder keeps each home's signed head, from which a peer with no ledger learns the version.
- **Test.** `tests/system/test_no_going_back.py`, and `tests/store/new_folder_test.cpp`.
- **Cost.** One small synced file for each install after the first version. It does not help on a drive with no links.
- **Not chosen.** The number in the home's name would have shut a laptop out of a new fleet.
- **What failed.** The store read the learnt version's ledger as a second version, and the download stalled. Every version that is opened is now routed.
- **Also.** A model testing the fix copied a tester's output folder to another laptop, which then took the trial. Only a head that is meant for the machine is learnt now.
- **Later.** With no links, the note beside `OUT/NAME` now has the head too. See `test_restored_out.py`.
