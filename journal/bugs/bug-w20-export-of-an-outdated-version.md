# `export` gave 0 for an outdated or incomplete stick

- **Found by** a model testing two publishers.
- **How it showed.** A publisher with `--only` exported its own replaced version. A second publisher's trial went out without the version for the rest.
- **Cause.** The report dropped the later head, and both the store and `export` kept only what had been published there.
- **Fix.** A replaced version is not exported. A publisher keeps, serves and exports every whole version that stands, and `export` fails if it lacks the one for all.
- **Test.** `tests/system/test_changed_choice.py`.
- **Cost.** During a trial a second publisher keeps one more version, while there is room.
