# An update stick failed on a swapped drive that had its base

**Found by** a model testing the store's fixes. Random swaps of cards showed it. `import` called the sound copy damaged.

**Cause.** The records had the base, so `import` left it to the store, which looked in the other drive's folder.

**Fix.** It is left to the store only if that folder is there.

**Test.** `test_an_update_builds_on_another_machines_drive_with_the_same_version`.
