# `status` goes by the drive before the state folder

**The problem.** After a restore of the state folder, `status` called version 1 complete until the peer had run, while programs were shown version 2. An expected failure in `test_no_going_back.py` showed it.

**The rule.** The name of the version folder that the bundle leads to has the start of its version's id. If that is no version which the records have as installed or under way,
`status` calls nothing complete or installed, and names the number on the drive. The look has the time limit of its other looks at the output folder, and reads no file of the bundle.

| Option | Why it lost |
|---|---|
| Look in `read_report` | Its other callers would hang with a share, and they read the files anyway |
| Show the drive's version as complete | No check of its files is on record |
| Object only to a higher number | A card with an earlier version, or with a rival of the same number, is as wrong |

Since 0.5.0 `status` shares this rule with the peer and the other commands, and it covers adopted folders too: see [one reader](../store/one-reader-for-a-drive.md).
