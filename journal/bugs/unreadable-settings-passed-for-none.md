# Unreadable settings passed for none

- **Found by** a model testing the operator's tools.
- **How it showed.** `kestrel set` told another user "Nothing is set", and gave 0.
- **Cause.** The trust records had become private, and only `key list` checked that it could read them.
- **Fix.** Both commands make that check.
- **Test.** `tests/system/test_unreadable_settings.py`.
