# A thief's version was installed and run after `key replace`

- **Found by** a model testing the clients.
- **How it showed.** A thief's version or withdrawal waited behind an open database or a running command. The laptop heard that the key was replaced, and then carried it out. A command also began on a version that was known to be untrusted.
- **Cause.** Only fetching asked about trust. The store, the hooks and the commands compared heads by number.
- **Fix.** Each head is weighed by the trust records where it is read, and again when they change. `supersedes`, which every part uses, ranks by that weight first, and an untrusted head withdraws nothing.
- **Test.** `tests/system/test_untrusted_versions.py`.
- **Cost.** Each command that reads the ledgers also reads the trust files.
- **Not chosen.** Restarting the peer at a replacement would have had to wait for the running command, which is the very case.
