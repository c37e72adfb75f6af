# The repeat of a failed `rollback` sent the bad files back

**Found by** a model testing the operator's tools.

**How it showed.** A sync failed once the version was on record. The command gave 2, the operator ran it again, and that undid the first.

**Cause.** A second rollback undoes the first, and nothing told it from a retry. A kill or a power cut did the same.

**Fix.** A note stands from before the signature until the command has succeeded. While it stands, a repeat only finishes that version.

**Test.** `GoingBack.ARepeatFinishesARollbackThatFailedAtAnyPoint`.

**Cost.** Three more syncs. A kill in the instant between the note's removal and the command's first line still looks like a success to the next one.
