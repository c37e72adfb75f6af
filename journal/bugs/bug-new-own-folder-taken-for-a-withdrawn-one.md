# A user's own folder was taken for a withdrawn copy on the word of one segment

**Found by** a model testing the operator's tools.

**How it showed.** A folder under a withdrawn name shared one file of 2 MB, of 21, with the withdrawn version. It went to `_aside`, and the shared file was deleted.
An unrelated disk image went there too, because it had zeros in the same place.

**Cause.** `is_copy_of` was content with any one of up to 16 sampled segments. An earlier fix had asked for three quarters of the files, but only if no segment matched.

**Fix.** It needs three quarters of the sampled segments, or of the files. A segment that is a run of one byte counts neither way. With less, the tree stays.
One matching segment now prevents a go, since otherwise the first half of a withdrawn file would have got one.

**Cost.** A backup with no dates, in which over a quarter has changed, is no longer removed. It gives no go, and `status` says why.

**Tests.** `test_an_own_folder_with_one_large_withdrawn_file_stays_and_prevents_a_go` and the two after it. All three fail without the fix.

**What the fix broke,** as a model testing it found. An edited withdrawn file stayed in a former output folder, where nothing prevents a go. There one segment is enough again.
So the first bug is **still open** there, as the next tester showed: one rule cannot serve both until a former folder can prevent a go. The last two tests of `test_withdrawn_likeness.py` show both sides.

**Still open.** The same tester showed that a copy of over 1,333 small files stays if it comes back without dates and with an edit in each sampled segment, since only 1,000 files are
compared. It gives no go. I built no fix: judging the rest by name and size could take a user's folder away, and reading them all could keep a go standing for minutes.
Its expected failure is `test_a_large_withdrawn_copy_with_one_edit_goes`.
