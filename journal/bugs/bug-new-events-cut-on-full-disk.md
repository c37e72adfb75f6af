# A full disk cut an event and lost a `discarded`

**Found by** a model testing programs that use Kestrel's output. With `run --json >> FILE` a line was cut, the next was glued to it, and
progress fell unannounced.

**Cause.** The output's thread dropped the rest of a line after an error, and then reported that all had been written.

**Fix.** It reserves a line's room before it writes, and waits for room. A line that cannot be written, for any reason, no longer
counts as heard, so a `discarded` is saved for the next start. Where a file system cannot reserve room, a line is finished once
there is some. If the peer ends first, it cuts the file back to its last whole line. Doing that at once would make `tail -f` start over at
every retry, so a peer that was killed in that state left the start of a line, and the next run's first line was joined to it. Now such a file
system is asked for its free room before a line begins a new block. A quota, a race or a power cut can still cut a line, so a starting peer
takes back the start of an event at the end of its file, and ends any other unfinished line.

**Test.** `test_a_full_disk_cuts_no_event_and_hides_no_loss` and `test_a_full_disk_without_fallocate_cuts_no_event` in `tests/system/test_exits.py`.
The second's case with a kill, and `test_no_event_is_joined_to_a_line_that_was_cut`, fail without the last two measures.

**Cost.** An `fstat` for each line, and an `fallocate` for each block of a log file.
