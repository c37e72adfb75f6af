# A card brought a trial to a laptop outside it

**Found by** a model testing backups, restores and sticks. The trial only added files. The laptop showed them as its own version, under a go.

**Cause.** The check of what a name leads to objected only to a lower number. The ledger then moved to the trial's folder.

**Fix.** No version's folder passes for another's, whatever its number. The laptop shows its own version again.

**Test.** `tests/system/test_travelling_drives.py`.

**Cost.** A laptop whose card has a later version by a key that it has not heard of is incomplete until it meets the fleet.
