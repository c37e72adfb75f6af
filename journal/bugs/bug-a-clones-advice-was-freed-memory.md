# `fleet` printed freed memory as the advice for a clone

**Found by** a model testing the fix that let `status` name a clone. No release had it.

**Cause.** A function that returns a view returned a temporary copy of the text.

**Fix.** It returns the constant.

**Test.** The first of `test_true_reports.py` now reads that advice. No cost.
