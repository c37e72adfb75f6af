# A test of a reader raced the peer's next try

- **Found by:** CI, once, on a loaded machine.
- **How it showed:** `test_a_reader_there_never_takes_the_old_databases_journal` expected SQLite to refuse a reader, which got
  the right rows instead.
- **Cause:** The test's. The peer tries a switch again 100 ms after it has gone back, and holds SQLite's lock on the new database
  for about 130 ms. SQLite then takes the old database's journal for that of a live writer, leaves it alone, and reads. At other
  times it takes it for that of a crash, and refuses a reader that cannot write. Both are safe, and the test raced between them.
- **Fix:** The test holds the peer before that try and demands the refusal. It then holds the peer in the try and demands the right
  rows, which is the state that CI met. Its other assertions are unchanged.
- **Cost:** None. The product is unchanged.
- **The same kind:** On overloaded cores, `test_nor_on_a_drive_with_no_room_for_a_copy_of_the_log` failed 4 times in 10. The peer repaired
  the database before it heard of the withdrawal, and so told of the kept log before the kill. That case still demands every row. The
  line is demanded in a second form, in which the writer stays until the withdrawal waits for it.
