# Bug 4: an edit was deleted on the word of a 16-bit check

**Found by** a model that tried the entries of the earlier records on the unchanged program.

**How it showed.** Two small files of one segment were edited and kept their dates. One edit had the same 16-bit slice check
as the signed bytes. The other was set aside, and this one was deleted. `publish` left the same change off its list, and
`verify` did not name it.

**Cause.** The signed hash covers a whole segment, so it says nothing of one file once a neighbour is wrong or gone. The
pruner then believed the short check, if the file still had the peer's date. It also deleted a file that equalled the
installed one, without checking that one.

**Fix.** Each version's folder now has a record `slices`, with the SHA-256 of each file's part of such segments. `publish`
writes it, and so does a peer when every segment has passed. `read_index` loads it, so the pruner, `verify` and the list of
changes all blame by it. Without it the pruner clears nobody in a failed segment. The comparison with the installed file is
now made against bytes that have just passed the newest version's signed hash.

**Tests.** `ProofOfFiles.*` in `tests/store/proof_of_trees_test.cpp`, and the first test of `tests/system/test_proof.py`.

**Cost.** Small files are hashed twice, once for each version, and the state folder grows by about 32 bytes a file. Older
releases ignore the new record. In a tree that an older release replaced, the neighbours of an edited file may go to `_aside`
too.

**Wrong guess.** I first deleted the comparison with the installed file altogether. Two tests showed that this sets aside sound
files after a bad sector or the loss of the state folder.

**Later.** A peer that serves a version in place now makes the record too, so a publisher gains it at its first start after the upgrade.
The test is `test_a_publishers_peer_makes_the_record_that_an_earlier_release_did_not_keep`.

**Where the record is missing.** If two files of one segment are changed before that, their signed bytes are gone. All that is left is a hash of the whole
segment, which fails on account of either, and 16 bits for each file. A changed file that passes those looks just like an unchanged one, and was left off
the lists without a word. Both commands now say what they cannot tell: `publish` lists the other files of a failed segment as `maybe_changed`, and
`verify` gives them as a problem. They are not put among the changed ones, since there can be hundreds, and nearly all are unchanged.
The test is `test_files_that_nothing_can_clear_are_named_as_such`. The cost is a longer list, at the first `publish` after the upgrade.
