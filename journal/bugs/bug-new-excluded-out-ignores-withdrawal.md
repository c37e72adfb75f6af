# A withdrawal was skipped, and called done, when something was in the way

**Found by** a model testing the operator's tools. After `publish DATA --exclude /bundles`, where that is the machine's `OUT`, a withdrawal
of any other bundle left it installed, with a go. By reading, so did a seed inside `OUT/NAME`.

**Cause.** Everything beneath a published path counted as published. The removal skipped what it might not touch, and reported success.

**Fix.** An output folder that is not in the publication's index is not part of it, so updates work there too. A withdrawn copy that
really cannot be removed is a problem, with no go, unless it is itself the seed or the published folder.

**Tests.** Two in `tests/system/test_withdrawn.py`, which fail on 087e4df.
