# `export --update` failed beside a running peer

**Found by** a model testing the operator's tools.

**How it showed.** With no patch, it could not tell what had changed.

**Cause.** The peer had dropped the ledger of the base. The note of the way back has its index, but was used only after trials.

**Fix.** That note is always used.

**Test.** `test_update_bases.py`.

**Cost.** None.
