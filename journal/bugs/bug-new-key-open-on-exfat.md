# init wrote a key that every user could read

- **Found by:** a model testing the operator's tools.
- **Showed:** On exFAT the key had mode 0777.
- **Cause:** `init` never looked at the mode that it got.
- **Fix:** It looks before it writes the secret, and refuses.
- **Test:** `test_surroundings.py::test_init_writes_no_key_that_others_could_read`.
- **Cost:** `init` cannot write straight to most sticks.
