# After `key replace`, `rollback` undid the wrong version, and `publish` signed nothing

**Found by** a model testing the fixes.

**How it showed.** A second key's trial was dropped. `rollback` then took the whole fleet back a version. Publishing the same files left the trial where it was.

**Cause.** The publisher forgets a dropped head that it had only passed on, and took its own last version for the fleet's last change.

**Fix.** Unchanged files are signed anew if a key has been replaced since. `rollback` refuses to undo a version from before the replacement of another key.

**Test.** `test_a_version_from_before_another_keys_replacement_is_signed_anew_and_not_undone`.

**Cost.** One more version of each bundle that is published again after a replacement.
