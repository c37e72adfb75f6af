# Bug 21, in part: a peer that started during `publish` served nothing

**Found by** a model testing publishing. The files had only moved. `publish` asked once whether a peer ran, and later rewrote the
version's record behind the back of one that had started since.

**Fix.** `publish` looks for the peer whenever it needs one, and again after writing the record. If that peer does not confirm the new
place, a new version is signed.

**Test.** `test_a_peer_that_starts_while_publish_reads_moved_files_serves_them`, which fails on 087e4df. It cost nothing.
