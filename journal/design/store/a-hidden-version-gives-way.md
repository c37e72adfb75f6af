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

## The same rule keeps a version that was never shown

Mixed seed 551 was the opposite fault. A laptop with a FAT disk had a version whole in its version folder when a later one overtook it, just before the switch. That tree counted
as a previous version, which is not kept on FAT or with under 64 MB free, so it was pruned with no word. The later version had no holder, the laptop fell back, and found its
record promising files that had gone.

Such a tree is now hidden too: it stays until its successor is placed or cannot be fetched beside it. Its loss is then announced and recorded first, like that of any unfinished version.
The cost is that another bundle can no longer take its room. The tests are `UnshownVersion.*`.
