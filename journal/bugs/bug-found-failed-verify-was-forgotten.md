# A failed `verify` was forgotten

- **Found by:** a model testing the core, and one testing the clients.
- **How it showed:** With the peer stopped, `status` said complete after `verify` had failed, and the next start gave a
  go.
- **Cause:** `verify` told only a running peer.
- **Fix:** It leaves a mark, which makes the ledger incomplete and the bookmark void.
- **Test:** `test_remembered_flaws.py`.
- **Cost:** None known.
