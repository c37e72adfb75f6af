# After `key replace --drop`, a push began again at version 1

- **Found by** a model checking recorded histories of a fleet under faults.
- **How it showed.** The office had signed v1 to v3, and a thief v4. After the drop, a push signed v1 and gave 0. A laptop that had been off brought back v3,
  which stays valid, and that became the fleet's version again. The view gave no go. Where the dropped version was the only first contact's own, the push gave 1 each time.
- **Cause.** No peer takes an untrusted head, and only the machine that replaced the key notes the dropped number. Release 0.4.0 refused every such push.
- **Fix.** The signed replacement carries each bundle's highest number, floor and last withdrawal, and the local note is no longer written. A first contact's
  testimony lost, since the thief's head may never have reached it. Where an earlier release replaced the key, a push of a bundle with no known version needs `--number`.
- **Test.** `tests/system/test_push.py`.
- **Cost.** Tag 11 of a trust entry, with about 11 bytes for each bundle.
