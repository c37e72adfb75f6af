# An update for other machines failed a good import

- **Found by** a model testing sticks.
- **How it showed.** A stick had updates from versions 9 and 10. A laptop on 9 installed the new version, and exited with 1.
- **Cause.** The one that did not fit was tried first, and its failure stood.
- **Fix.** A missing start is no fault once that very version is installed. Damage still is.
- **Test.** `test_an_update_for_other_machines_fails_no_import`.
- **Cost.** None.
