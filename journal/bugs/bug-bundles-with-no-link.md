# Bundles on a card had no link

**Found by** a model testing backups, restores and sticks. It showed at the upgrade with an update under way, with a later version on a card of 0.3.1, and for a bundle that `only` had dropped once its drive was mounted elsewhere.

**Cause.** Only a bundle's job made its link, and only for the version that it worked on, once it had the index.

**Fix.** The search of the output folder makes the link for whatever the drive shows, unless that is untrusted, withdrawn, for others, or behind what the machine has had. It moves no file. The search now runs again whenever the drive's list of bundles is another, since a card may be mounted late.

**Test.** `tests/system/test_stored_cards.py` and `tests/system/test_travelling_drives.py`.

**Cost.** One more `stat` every two seconds.

**Still so.** The search goes by heads. A folder of 0.2.0 or earlier has none, so it gets its link only from its job, and stays at `OUT/NAME` until then.
