# The first update on exFAT waited for a reboot

**Found by** a model testing backups, restores and sticks. After the upgrade, a bundle with a database took no update, although no program had it open.

**Cause.** A program that knew an adopted tree by `OUT/NAME` could put its log into the next version, so the switch waited until none could be left.

**Fix.** On a drive with no links that name never leads to another version, so that wait is not needed. The old files are still deleted only after the restart.

**Test.** `tests/system/test_stored_cards.py`, `…waits_for_no_restart_of_the_machine`.
