# A user's own file was deleted for a stopper

**Found by** a model reading the code of the stoppers, and reproduced by another.

**How it showed.** A bundle had an unchanged file `secret` of random bytes, and the user saved a text as `secret-shm` beside it. After the next update the text was gone.
The log said that it was kept in `_aside`, where there was only a link that led nowhere.

**Cause.** The old name of a file that looks encrypted gets stoppers. To make room for them, any unsigned `-shm` was deleted as a reader's leftover index.

**Fix.** It is deleted only if it is empty or begins with the version number of SQLite's index. Any other file keeps the name, and goes to `_aside` like all that was added.
The logs' stoppers are placed as before.

**Test.** `test_a_users_own_file_that_is_named_like_an_index_is_not_deleted_for_a_stopper` in `tests/system/test_shared_databases.py`, which failed before.
