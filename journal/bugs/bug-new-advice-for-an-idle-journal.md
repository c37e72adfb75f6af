# The advice for a journal that the peer may not read did not work

**Found by** a model testing the [fix that added it](bug-new-lone-database-leaves-a-companion-behind.md).

**How it showed.** Another user's idle `-journal` held the update of a bundle that is one database. The log said to have its owner read the database, and the wait went on.

**Cause.** A read removes only a journal that has something to undo.

**Fix.** For a journal the log now names two statements, after which SQLite has removed it in either case.

**Test.** `test_an_update_goes_on_once_the_owner_of_a_journal_has_done_what_the_log_says` in `tests/system/test_open_empty_files.py` runs the statements that it finds in the log.

**Still open.** The update waits although the journal is idle, since the peer cannot see that. The same file shows it. Swapping the journal for a stopper without a copy was not tried:
the gate could not tell that a reader needs that journal, and a restart goes by the copy to learn whose log it is.
