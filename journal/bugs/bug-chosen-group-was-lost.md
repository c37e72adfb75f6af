# The chosen group of a private bundle was lost

**Found by** a model testing the clients, after a withdrawal and after a new `--out`. The peer's group could read the bundle again.

**Cause.** An empty door of mode 755 counted as untouched whatever its group, and was made again. A move carried over only what had been closed.

**Fix.** A door with another group is not untouched. A move gives the new door the former one's group. If it cannot, it closes the door to the peer's group.

**Test.** `tests/system/test_door.py`, `test_the_chosen_group_of_a_private_bundle_lasts`.
