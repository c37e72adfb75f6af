# After `key replace --drop`, a push begins again at version 1 (open)

- **Found by** a model checking recorded histories of a fleet under faults.
- **How it showed.** The office had signed v1 to v3, and a thief v4. After the drop, a push signed v1 and gave 0. A laptop that had been off brought back v3,
  which stays valid, and that became the fleet's version again. The view gave no go. Where the dropped version was the only first contact's own, the push gave 1 each time.
- **Cause.** No peer takes an untrusted head, and only the machine that replaced the key notes the dropped number. Release 0.4.0 refused every such push.
- **Fix.** None was tried, for lack of time. A first contact could tell a push the number, floor and last withdrawal of its untrusted heads.
  Until then, publish a dropped bundle first on the machine that replaced the key.
- **Test.** `tests/system/test_push.py`, as an expected failure.
