# `publish` signed with a key that was replaced while it read

**Found by** a model testing the operator's tools.

**How it showed.** It gave 0 and said that the version was being served. No laptop took it.

**Cause.** The key was checked only at the start.

**Fix.** It is checked again just before the version goes on record.

**Test.** `test_a_key_that_is_replaced_while_the_files_are_read_signs_nothing`.

**Cost.** None.
