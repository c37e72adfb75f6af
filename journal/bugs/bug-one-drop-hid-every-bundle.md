# Beside a new first contact, `key replace --drop maps` hid every other bundle too

- **Found by** a model testing `key replace`.
- **How it showed.** It gave 0 and named no bundle. A laptop that came later hid `docs`, which nobody had dropped.
- **Cause.** Any `--drop` was taken to mean that nothing was to be kept.
- **Fix.** Only `--drop '*'` means that, as the refusal says.
- **Test.** `tests/system/test_replacing_with_all_in_view.py`.
