# A viewer was refused, and a probe let a resume mix versions

**Found by** a model testing the fixes to settings and served files. After an update, a reader that asks for a file's end first, as for a zip file, got 412 until the peer restarted. `curl -r 0-0` and then `curl -C -` gave a mix.

**Cause.** Any request for a file's first byte counted as the start of a download.

**Fix.** Pieces vouch for no open range, and a reader of pieces that has had the end may have it again. The cost: after an update, an open range is refused to a reader that has only read pieces.
**Still open:** a plain request for the new file, and then a resume of a finished old copy. Its requests equal those of a sound resume. Going by the bytes sent would stop a video from seeking, and would not help after a whole download.

**Test.** `test_served_versions.py`: `test_nor_after_a_look_at_the_first_byte`, the expected failure after it, and `test_a_viewer_gets_a_files_end_after_an_update_and_a_download_in_pieces_does_not`.
