# Bug 38: a private bundle got the wrong group

**Found by** models testing the store and the upgrade.

**How it showed.** In four ways. One file of root's made a repair drop the readers' group from the whole tree. A set-group-id `OUT`, or
its default access list, passed its readers on. Root's `import` took the state folder's group. A group that the service had joined
without a restart was lost at the next version.

**Cause.** One refused `chgrp` turned groups off for the tree, in silence. A first install asked for no group. The group of a
stranger's file counted as the owner's wish. `become_owner_of` used the folder's group.

**Fix.** A private entry always gets a group: its own, the recorded one, its folder's, or the peer's. It takes no grants from a list
that it inherits. A stranger's file gives no group. A refusal concerns that group alone, is logged, and closes the group's bits.
If a restart would cure it, the update waits for that. Root's commands take the user's own group.

**Tests.** `tests/system/test_access.py`.

**Cost.** An update can wait for a restart, with the reason in `status`. After a real refusal the owner must give the group and the
modes again.

**What an earlier release let a private bundle inherit** looked like a gift, and stayed. On a private tree that has no record, the group and
the grants that `OUT` passes on are now marked as inherited, and the next update or repair leaves them out and says so. An owner who gave
that very group on purpose must give it once more, since the two cannot be told apart. The test is
`test_an_update_takes_away_the_readers_that_a_private_bundle_inherited_in_an_earlier_release`.
