# `import` installed a withdrawn or an older version beside damage

**Found by** a model testing the operator's tools. A stick had a withdrawn v1, and a v3 with a bad index, and v1 was installed. And an old
stick replaced an installed v3 whose ledger was destroyed, though `status` still named v3.

**Cause.** `import` took floors and numbers only from sound ledgers.

**Fix.** It also heeds every signed head on the stick, and the number in a damaged record's label.

**Tests.** Two in `tests/system/test_import_guards.py`, which fail on 087e4df.

**What remains.** The head of an export with a bad index is not recorded, so a later import of another stick does not know its floor.
