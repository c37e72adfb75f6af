# A signer that had never met a machine moved it back, by relabelling its earlier site

- **Found by** a model testing the fixes to settings.
- **How it showed.** A laptop was moved east by name, and then south by id. Relabelling east as west put it in west.
- **Cause.** A relabelling signs again each move to that site, and the signer could not tell that the name and the id were one machine.
- **Fix.** It refuses while a later move of a machine that it has not met could be of the same one.
- **Test.** `tests/system/test_reach_of_settings.py`.
- **Cost.** Such a signer must first set that machine's site again.
