# `/metrics` called an untrusted version `indexing`

- **Found by:** a model testing the clients.
- **How it showed:** `kestrel fleet` said `untrusted` for the same copy.
- **Cause:** The state came from the phase, which says nothing of trust.
- **Fix:** Trust is looked at first.
- **Test:** `test_metrics_call_a_dropped_version_untrusted`.
- **Cost:** None.
