# `withdraw` failed on a full disk

**Found by** a model testing the operator's tools. It did if 0.1.0 had made the last publication, or if no inode was free.

**Cause.** Only `publish` set room aside, and that was one file.

**Fix.** A peer's start sets it aside too, and the room includes 16 empty files. A disk that is already full at the first start of this
release has none to set aside.

**Tests.** The last two in `tests/system/test_spare_room.py`.
