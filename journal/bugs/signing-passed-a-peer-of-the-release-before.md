# Signing passed a peer of the release before

- **Found by** a model testing the upgrade.
- **How it showed.** The program was new, and the peer of 0.4.0 or 0.3.1 still ran. `publish` and `withdraw` gave 0, but that peer skipped their ledgers, so nothing left the machine.
- **Cause.** The ledgers' format had risen, and both signs of a current peer were still those of an older release.
- **Fix.** The command asks for a footing, which no earlier release gives. The length of the lock on the state folder is now the format.
- **Test.** `tests/system/test_publish.py`, `test_nothing_is_signed_beside_a_peer_that_answers…`.
