# The work that was refused

Casts, patches, `rollback` and a second rate controller failed CI, missed their targets and were hardly audited. Only their final tree
was left, not their commits. It is commit 025a61c, and 5b8156d restores the tree of 087e4df.

Its last audit left one finding: a laptop took in 8 to 15% more useful packets than a version needs. A model checking recorded
histories ran 60 audited fleets of 087e4df without seeing it, and then produced the same excess in two ways. It could not tell which
of them, if either, that audit had met.

| Cause | Excess | Is anything saved lost? |
|---|---|---|
| The disk is full for a moment, so decoded segments cannot be written and are fetched again | 8 to 14% | No |
| News of a version that nobody holds deletes the packets of the one before, and the peer then falls back on it | 11% | Yes, announced by `discarded`. It is among the README's known issues |
