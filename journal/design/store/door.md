# One door for each bundle

## The problem

An update makes new files, so whatever the owner has closed in the old ones must be carried over, or the update lets people in.
The peer used to infer a wish for each file and folder from its mode, group and access list, watch for changes, and keep the wishes
in two records and a mark. That took 1,152 lines, and three known issues were left. Each came from a guess: whether the owner or
a program had made a file 0600, whether a folder had been opened again, and what a private tree with no record had been given.

## The options

| Option | What it costs |
|---|---|
| Keep the wishes | The three issues, a walk of the tree after each change, and a record that a full disk can refuse |
| A permanent folder that only the owner closes | No guess. But an owner who closes `OUT/NAME/patients`, as the manual used to say, would be opened by the next update without a word |
| That folder, closed to 0700 when anything in the tree has been closed | Few lines. But `chmod o-rx` would also lock out the group, and one denied user would lock out everybody |
| **That folder, closed to match** | One walk at a switch, and the arithmetic of access lists, about 100 lines |

The last was chosen. The door gets the readers that all installed entries have in common. Where one access list cannot name just those,
it names fewer. `permit_test.cpp` holds that against a model of the kernel's check, for 48 people and 5,000 seeds.
The price is that one closed file closes the whole bundle, and that a grant on single files ends with their version.

## What counts as closed

The first idea was to compare each entry with what a new one would get today, which needs no record. That is safe, but it takes a
change to `OUT` for a closing: under the umask 027, a new reader in `OUT`'s default list would close the door against that very reader.
The home could have been the record, but `chmod -R` on it would then close the tree and the record alike. So a tree that was not open
to all has a note of what it was given. A lost note makes the tree count as having been open to all, or to its group, which can only close more.

The door, `_versions` and public homes are 0755 whatever the umask is. If they took what `OUT` passed on when they were made, they would
keep out later readers of `OUT` for good. They are made under another name and renamed, since a crash before the `chmod` would look like
the owner's closing.

A file counts only if it has the peer's date or is still read-only. Editors save by renaming a file of mode 0600 into place, and that
would otherwise close the whole bundle. A file that was made writable, closed and then written looks the same, and so closes nothing.

## A group for a private bundle

Putting readers in the peer's own group needs no code, but they would then get every private bundle.
So a private version takes the group of its door, and one `chgrp -R` serves for the files that are there and for all later ones.
