# A withdrawal that could not be undone let a program through to the wrong log

**Found by** two models, one testing bundles that are one database and one checking a record of programs' requests.

**How it showed.** One program opened the database just before it was withdrawn, and another just after, which made an empty file. The first then committed to a log beside
that file, and its rows were in no database. With a hot journal it read half of a transaction, since the second program had deleted the journal's stopper.

**Cause.** Moving back failed because the name was taken, and the gate returned at once with no stoppers. SQLite also unlinks any journal that it sees beside an empty file.

**Fix.** When moving back fails, the logs' names get stoppers before the first program is let through. The journal's is a folder, which SQLite cannot unlink. Nothing bars the second program,
so no file of its is removed: the first waits up to 8 s for the journal's name to be free. That stopper also keeps it from a write-ahead log that the second has begun.

**Tests.** `test_a_program_that_has_a_withdrawn_file_writes_no_log_beside_one_that_is_made_anew` and the one after it, in `tests/system/test_two_programs.py`. All four cases failed before.

**Cost.** Both programs get errors until the first has closed the old file.

**Still open.** If the second program has begun a journal before the peer's sync has returned, and keeps it for over 8 s, the first still applies it to the old file. Taking that journal away would harm the second program's file.
`test_open_switch.py` shows it. A link in the file's place would keep it from being made, but every restart would have to know that link. That was not tried.

**Tried, and not kept.** A folder took the journal's name before the file left, while the old file was still barred. The second program could then begin no journal, which
ends the case of that test. But it was placed in every withdrawal of a lone file, and six of thirty tests of withdrawals failed. After a kill before the move, the database
was in its place and could not be written until the peer ran (four tests). The heir could mend that, but not after a power cut. And a program that made the file anew
could not write it during the withdrawal (the other two). Nor does it help where the name is taken: an idle journal stays there, and the link for a hot one is removed by
the second program.

**Considered.** A read lock on the old file's reserved byte would keep the first program from taking any journal for hot, but it ends with the peer.
