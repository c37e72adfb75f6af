# `import` called a withdrawn bundle complete

**Found by** the audit, in one of 54 fleets (workday 31033), where a stick happened to carry a withdrawal.

**How it showed.** `import --json` printed a `complete` event with an empty path for a bundle that it had just removed. A script that acts on
`complete` would have worked in its own folder.

**Cause.** Only the text for people told the two cases apart.

**Fix.** It prints `withdrawn`, as `run` does. The audit now takes that event as a claim too, and checks that nothing is left under the name.

**Test.** `test_an_imported_withdrawal_is_not_called_complete`, which failed before the fix.

**Cost.** None.
