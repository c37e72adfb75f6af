# A seed of one file is taken for any withdrawn bundle of one file (open)

**Found by** mixed seed 58007 of the fault suite. A machine with a wiped state folder had an outdated seed of one bundle, and the withdrawal of another stayed blocked. FAT was a wrong lead: it only makes the suite's bundles single files.

**Cause.** `is_akin` goes by names and sizes, and a lone file has no name in its bundle, so any file is like it. The seed is noted for every such bundle, and is cleared only if it proves to be a whole copy of one. This is a false alarm, which names the seed. The suite's user deletes a seed only when the first bundle is withdrawn.

**Fix.** None yet.

**Test.** `test_nor_does_an_outdated_seed_of_another_bundle_of_one_file`, which is expected to fail.
