# A reader that came at the switch got the log of a writer of the new file

**Found by** a model that checked a record of programs' requests against the promises.

**How it showed.** A `mode=ro` connection was made just before the exchange, and another program opened the new file for writing within half a second.
The reader then returned tables of both versions, while the peer said `complete`.

**Cause.** The gate saw the reader, but could not move back under the writer. It then placed stoppers only where a lease had been broken, and a reader breaks none.

**Fix.** Every old database that has a reader without its log gets them too. They stay until that reader has closed the file. That now also holds for the reader of a file with a hot journal.

**Test.** `test_a_reader_of_the_old_file_never_gets_the_log_of_a_writer_of_the_new_one` in `tests/system/test_database_readers.py`. Both cases failed before.

**Cost.** As with two writers, all connections get errors until the first program has closed the old file, and the copy is not complete meanwhile.

**Still open.** Both have a test in `test_open_switch.py`, and neither was attempted.

- In a bundle of one file, a hot journal has already left for another name when the stoppers are looked at, so they are lifted under that reader.
- The gate moves back although a reader has opened the *new* file, which then finds the old file's log. Keeping the move for such a reader would turn every
  retry beside a busy viewer into errors for the first program.
