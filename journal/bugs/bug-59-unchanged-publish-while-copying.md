# Bug 59, in part: unchanged files got new numbers while the publisher copied them

**Found by** a model testing publishing. With no room for the copy in `OUT`, the same files became versions 2, 3 and 4.

**Cause.** `publish` waited for a ledger whose place is `published`, which a peer that copies never saves.

**Fix.** It goes by the path that the version was published from, which the ledger keeps in every place.

**Test.** `test_unchanged_files_make_no_new_version_while_their_copy_is_unfinished`, which fails on 087e4df.
