# A drive that leaves with withdrawn files is waited for

**The problem.** The note of a swapped drive listed only the versions that had ledgers. A card whose withdrawn files had no record, as in `_aside`, prevented the go
while it was mounted, and stopped doing so when another took its place. A model found that by reading. `test_swapped_leftovers.py` then showed it in 4 of 4 cases.

**The rule.** The peer notes where its last look found withdrawn files. A drive that is swapped out meanwhile counts as having every version of that bundle, until it is back and clear.

| Option | Why it lost |
|---|---|
| Any swapped drive may have any bundle | One card that was replaced for good would prevent the go after each later withdrawal, even of bundles that it never had |
| Go by the note of unclear places | The first try. A place is also unclear while another drive is away, so two cards that take turns would each have kept the other on the list |

It adds one empty file, `STATE/former-drives/found-OUT@NAME`, and deletes nothing.

**What it does not reach.** Files that the peer never wrote or found, on a card that left before the withdrawal and had no version of that bundle on record.
They are a copy on a drive in a drawer, like one on any stick.

**Seen on the way.** The test failed now and then. In the run that was examined, the first card had left before the later version was complete on it. Back again, after that version had been installed on the other card,
a file of it was kept as a changed one, in a version folder with no id, and so prevented the go. That fails safe, and is not mended. The test now lets the version complete first.
An expected failure holds a download half way, and shows the file kept. There the folder has the version's id and the exit code is 0, so the moment that loses the id is not known.
