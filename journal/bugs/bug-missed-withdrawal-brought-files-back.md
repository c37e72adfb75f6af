# A publisher that missed a withdrawal brought the files back

**Found by** a model testing pushes, though the manual already called it a limit. A laptop that held the withdrawal installed a deputy's version and ran its
command.

**Cause.** Versions were ordered by number, and new files won a tie.

**Fix.** A head names the last withdrawal that its signer knew of, and that comes first in the order. The
[decision](../design/bundle/a-withdrawal-comes-before-any-number.md) has the costs.

**Test.** `test_unaware_publishers.py`. Four older tests asserted that the unaware version wins, and now assert that it loses.
