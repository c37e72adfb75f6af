# Open: a go beside a cloned standby whose publication was ignored

A model testing the operator's tools restored a standby from the publisher's backup, with its `identity`, and ran both. The
standby published a version 2 while the fleet had a version 3. The standby's own log and `status` say that this was ignored,
and that another peer has its identity. The page and `kestrel fleet` on the original publisher say GO.

**Likely cause.** A row belongs to a key, so the two share one. The table shows only the original's status.

**Tried.** It was reproduced, and no fix has been tried. A peer that meets its twin could say so in its status, and that could
prevent a go. It would need a new field in the status, and a rule for when the twin is gone.

**Test.** `test_a_publication_that_was_ignored_on_a_cloned_standby_prevents_a_go`, which is expected to fail.
