# Bug 58: copies of decayed files, and folders without a ledger, piled up

**Found by** a model that read the earlier records, and one that checked the code's assumptions.

**How it showed.** Each repair of a decayed file left a whole copy in `_aside`, without limit. A version's folder that a kill had left without a
ledger was never removed.

**Cause.** Decay does not count towards the three restores, and a folder without a ledger was always taken for a publication under way.

**Fix.** The peer cannot delete such copies, since a power cut makes a program's write look like decay. So it stops repairing a decayed file
of which `_aside` has ten, reports the copy as modified, and goes on once they are removed. At its start it removes a version's folder that has
had neither ledger nor label for a day.

**Tests.** `ProofOfFiles.CopiesOfOneThatKeepsDecayingDoNotFillTheDisk`, and `test_a_versions_folder_that_has_long_had_no_ledger_is_removed`.

**Cost.** A laptop with a failing disk gives no go after the tenth time, until somebody looks at it. The bound is for each file.
