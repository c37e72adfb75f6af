# A tree never leaves its home, and the name that programs use is never renamed over

**The problem.** On drives that cannot exchange two names, the switch had three further ways: a link renamed over a link, a link moved
away and made anew, and a real tree moved to `OUT/NAME`. Each had a hole that an expected failure showed.

- A rename replaces whatever has just taken the name. exFAT through FUSE cannot even refuse a taken name, so a saved file was lost.
- The two-step way left the name missing. A reader missed it in 20 of 20 updates on exFAT, and in 6 of 20 on NTFS.
- A real tree has no name that tells its version. A list of dropped files guessed, and earlier releases had kept no such list.
- A real lone database has its log in `OUT`, so it could leave only once there was room for a copy of that log.
- A FUSE driver that ignores letter case gives each spelling its own inode, so a lease misses a writer. A search of the process table made
  up for that, but the service may examine no other user's process.

**The rule.** Where the drive can exchange names, nothing changes. Anywhere else the tree stays in its home, and programs use a fixed link,
which leads by way of a pointer in the state folder (or `--links`). One rename changes the pointer. The fixed link is `OUT/NAME` if the
drive has links, and otherwise lies beside the pointer. On FUSE that ignores letter case, old files go only after a restart of the machine.

| Option | Why it lost |
|---|---|
| Refuse such drives | It strands a laptop whose only large disk is a card |
| Keep real folders, and wrap a lone file in a folder | A folder's rename replaces no file, so it ends the loss on exFAT. The name still goes missing, on NTFS too, and the guess at a real tree's version stays |
| The pointer on the drive itself | On NTFS a reader missed the name 4 and 3 times in two runs of 20 updates. exFAT cannot hold it |
| A local `OUT` whose `_versions` is a link to the card | Room, modes and the drive's presence are all asked of `OUT`, and the exchange would cross drives |
| Only the pointer, with no note on the drive | A card that was updated elsewhere, or a restored state folder, would no longer say which version it shows |
| A pointer to the file, for a bundle of one file | While it is missing, a program that opens the fixed link makes a file in its place, which the next rename replaces. It leads to the home's folder instead |
| A placeholder at `OUT/NAME` on exFAT | A program that still uses that path would read it as the bundle |

The figures above are from a prototype. With the rule, the reader in `test_fixed_links.py` never misses the name in 7 updates, on either drive,
for a file or a folder. A folder with a database still loses its name for a moment where old SQLite needs that.

**The note comes first.** It names the home, and `linked_home` follows it, so the rest of the store is the same on every drive. A version counts as
shown only once the pointer follows too. An earlier release's real tree gets its note before it moves, so a kill at any call leaves it
named. It is moved and never copied: a card with room for one copy must get through the upgrade.

**Without the list of dropped files,** a real tree is doubted if it has an unsigned file and none that was written for the ledger's version. It is
then built again from its own bytes. That also hits a user's added file beside a version that only removed files, once, and the file is kept.

**Wrong guesses.**

- That the search for spellings could stay as a proof whenever it had examined every process. Even root met one that it could not examine, and in a
  container it cannot know what it lacks. It now proves nothing. It stays only to find programs that hold a database's switch, since old SQLite loses rows without that.
- That logs left in `OUT` could wait for the pruning, as they do after an exchange. A test that stops the peer at `complete` found the file without
  its log, so they still follow before the name is given again.

**What it costs.** On FAT and exFAT, programs must be pointed at the new path once. On NTFS and NFS the name now depends on the state folder, and
another machine can follow it only if `--links` lies on the share. On exFAT through FUSE, an old or withdrawn version takes its room until a restart.
NFS and the kernel's own FAT and exFAT were not tried, except as the simulator's disks.

**Lines.** `dropped` (95 lines), two ways to switch and the move of a tree to `OUT/NAME` went. The pointer adds about 200.
The sweep of every call no longer excuses one lost save in each scene.

Supersedes: bug-l12-open-under-another-case.md, bug-l5-races-with-a-users-rename.md, bug-55-name-missing-or-partial.md
