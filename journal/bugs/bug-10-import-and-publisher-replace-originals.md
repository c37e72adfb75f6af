# Bug 10, in part: seeds and published files were installed over

**Found by** models testing the documents' caveats and publishing. `import` replaced a seed at `OUT/NAME` that `run` refuses to
touch. A publisher whose first version came from `OUT/NAME` installed over that folder at the start after its second version.

**Cause.** `import` gave its store no seeds. The publisher counted as complete when it might not copy, so the first version's record
was swept, and the folder's protection went with it.

**Fix.** `import` takes `seed-from` from the settings, adds the seeds in the ledgers, and hands the store those that the install would
touch. The publisher is not complete (see bug 21), so the record stays. Published files also stay protected after their copy is made.

**Tests.** `test_a_seed_is_not_replaced` in `tests/system/test_import_guards.py`, and
`test_a_publisher_that_may_not_update_its_output_folder_serves_but_is_not_complete`. Both fail on 087e4df.

**Not chosen.** With all seeds, `import` would read each of them whole, and would hang with a share.
