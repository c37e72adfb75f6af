# After a restore, an added key's version counted as a user's work

- **Found by** a model testing backups and restores.
- **How it showed.** The state folder was from before `key add`. An untouched previous version stayed as `kept`, and prevented a go after a withdrawal.
- **Cause.** The peer pruned that tree before it had heard of the key that signed its description. So it took it for one with no record, and removed a part.
- **Fix.** A tree with no record and a higher number than the target's is left alone, unless it is withdrawn.
- **Test.** `tests/system/test_travelling_drives.py`, `test_a_restored_laptop_takes…`.
- **Cost.** Such a tree keeps its room until the machine has reached its number.
