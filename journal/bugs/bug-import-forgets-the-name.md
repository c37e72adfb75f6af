# `import` did not go by the peer's name

- **Found by** a model testing the operator's tools.
- **How it showed.** A tester's `import` passed over its trial.
- **Cause.** The name was recorded only beside patterns or passed heads.
- **Fix.** It is always recorded.
- **Test.** `tests/system/test_changed_choice.py`.
- **Cost.** One more small file at the first start.
