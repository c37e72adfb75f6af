# A card that 0.3.1 had updated was set back

**Found by** a model testing backups, restores and sticks. An upgraded laptop moved version 2 away as a user's work, showed version 1, and called it complete.

**Cause.** 0.3.1 leaves the link note, which it does not know. The peer believed that note while the folder that it names was there.

**Fix.** A real tree with that release's own note outranks the link note.

**Test.** `tests/system/test_stored_cards.py`, `…updated_since_the_upgrade_keeps_its_version`.

**Cost.** 0.3.1 leaves no index on a card, so the version is shown at once but is complete only after the laptop has met a holder.
