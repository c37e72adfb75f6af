# A hidden version gives its room to its successor

**The problem.** In mixed seed 232 a laptop with a small disk installed a thief's version, and hid it once the key was replaced. The office published the
bundle again, and the laptop said for ever that its disk was too full. Programs had no version at all, and the room was taken by one that they would never be shown.

**The cause.** The hidden tree still counted as the installed version, which stays until its successor is whole. That rule is for the sake of programs, and none reads a hidden tree.

| Option | Verdict |
|---|---|
| Count the hidden tree in the model's room | Refused. A thief could then keep a bundle off every small disk, even after the key's replacement |
| Treat it like a previous version | Not built. It would go on any FAT disk, and for any other bundle, while a dropped bundle is often honest and saves its successor the whole fetch |
| **It goes last, only for its own bundle, and only if that then fits** | Chosen |

It is pruned like any replaced tree, so a user's files in it stay, and the successor first links what it can.

**Test.** `test_room_after_a_theft.py`, which never completes without the rule. No lines were deleted.
