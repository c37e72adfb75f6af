# What `verify` found beside a frozen peer was forgotten

- **Found by** a model testing our fixes.
- **How it showed.** `verify` failed beside a frozen peer. The peer was then killed, and `status` said `complete`. `export` had the same fault.
- **Cause.** Both left the record to a peer that still listened, though it might never act on what it was told.
- **Fix.** They always record the finding, and then tell the peer. The peer removes the record once its ledger has the flaw, or once it has read those segments and looked over the whole copy without finding one.
- **Test.** `test_and_if_it_was_frozen_and_is_then_killed`. The test after it used to demand that nothing is recorded beside a paused peer. It now demands that the peer removes the record, also on a publisher.
- **Cost.** One more look at the files after a finding that the peer does not share.
- **What failed.** An earlier fix recorded the finding, but gave the peer no way to refute it. Sound files stayed marked as wrong.
