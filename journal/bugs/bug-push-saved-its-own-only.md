# A push saved its own `--only` as the machine's

- **Found by** a model testing the publisher's tools.
- **How it showed.** `verify`, `export` and `import` then gave 0 without the other bundles.
- **Cause.** Its peer recorded its choice, and forgot the hook, as the machine's own peer does.
- **Fix.** A visitor records neither.
- **Test.** `tests/system/test_push.py`.
- **Cost.** None.
