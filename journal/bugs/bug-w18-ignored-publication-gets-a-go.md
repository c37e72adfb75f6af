# A go, though the fleet had ignored a publication

- **Found by** a model testing two publishers, and a model testing the clients.
- **How it showed.** In seven ways: after the publisher's own trial, after another's, with `--only`, with the same files on trial, with the signer of a withdrawal off, after a second `promote`, and while the overruled publisher was still fetching.
- **Cause.** Only a name's last publication was on record. It was compared only with the newest head, and the complaint rode on a complete copy.
- **Fix.** A record stays until a later publication covers its audience, and is judged against each standing head down to the one for its machines. The card carries the complaint whatever the machine holds. A machine that sees a withdrawal undone by a head without its floor objects too. `promote` refuses a rival.
- **Test.** `tests/system/test_ignored_publications.py`.
- **Cost.** A trial's record has a new format. After an ignored withdrawal, deleting the signer's record is not enough: the bundle must be published or withdrawn again.
- **Fixed later.** If the signer of an ordinary version stayed off, [nobody objected](bug-w18-version-overruled-while-its-signer-was-off.md).
- **Found on the way.** A new version named only the newest head's ancestors, so it raised a false alarm at the signer of the version for the rest.
