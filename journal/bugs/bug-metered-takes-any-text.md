# `metered = true` in the file lifted the allowance silently

- **Found by:** a model testing the clients.
- **How it showed:** `true`, or two names with a comma, was read as one interface's name, and 8 MB came on an allowance of 500 kB.
- **Cause:** Any text passed for a name.
- **Fix:** Both are refused. A name such as `e1` is no longer taken for an address.
- **Test:** `test_what_is_no_interfaces_name_is_refused`.
- **Cost:** A peer with such a line no longer starts until it is corrected.
