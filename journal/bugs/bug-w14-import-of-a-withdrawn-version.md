# `import` installed a version that was known to be withdrawn

- **Found by** a model testing the installer, and a model testing the operator's tools.
- **How it showed.** The withdrawal had been heard while `--only` left the bundle out. Or its floor was in a trial for others, on the same stick. A tester's `export` also left the withdrawal out.
- **Cause.** `import` looked only at the ledgers, and at the exports that were meant for the machine.
- **Fix.** It asks `bundle::Outlook`, with every head that the machine or the stick has. `export` always carries a withdrawal that stands.
- **Test.** `tests/system/test_changed_choice.py`.
- **Cost.** None measured.
