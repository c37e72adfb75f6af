# A label that was used again brought back a site's old settings

**Found by** a model that read the code, and then tried.

**How it showed.** A paused site was relabelled `east`, and then given its own label back. Whatever was later moved to `east` got that pause.

**Cause.** Such a move leaves the settings at `east`, since some machines may have that label of their own.

**Fix.** `set` refuses to give out a label that nothing leads to while it has settings that a relabelling brought there. It says how to clear or keep them.

**Not built.** To clear them at the move would lift the allowance of a machine that the signer has never met.

**Test.** `test_reach_of_settings.py::test_a_label_that_is_used_again_does_not_bring_back_its_old_settings`.
