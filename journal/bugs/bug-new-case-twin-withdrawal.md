# The withdrawal of `maps` removed the live `Maps`

**Found by** a model testing the operator's tools, with `OUT` on exFAT.

**Cause.** The removal went by the path, which leads to the other bundle where letter case is ignored.

**Fix.** It removes only what the output folder lists under exactly that name.

**Test.** `LetterCase.AWithdrawalLeavesTheBundleWhoseNameDiffersOnlyInCase`.
