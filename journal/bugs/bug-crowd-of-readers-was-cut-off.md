# Of 150 readers on a slow link, some 30 were cut off

- **Found by:** a model testing outside networks.
- **How it showed:** Downloads ended short, although each reader took all that it was sent.
- **Cause:** While all 128 places were taken, every reader that had not taken 128 kB in 10 s was dropped.
- **Fix:** One place is freed for each newcomer that waits, and only that of a reader whose own window is shut.
- **Test:** `test_a_newcomer_displaces_one_stalled_reader_and_no_more`.
- **Cost:** A newcomer may wait until a slow download ends.
