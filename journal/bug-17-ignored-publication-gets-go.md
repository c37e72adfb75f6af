# Bug 17: GO though the fleet ignored the last publication or withdrawal

**Found by** models testing publishing, random histories and the recorded caveats.

| How it showed | Cause | Fix |
|---|---|---|
| A restored publisher rolled back, and the bad version stayed | The same files and number gave the same head, which the bad version named as its ancestor | A random salt in each head |
| A failed `publish` cleared a NO-GO | Its note replaced the old one before the version was recorded | `NAME.next` takes effect only with the version's ledger |
| A repeated `withdraw` left no note | It returned early | It is noted like a repeated `publish` |
| Files made private stayed open | The note compared only the content | It also has the kind: open, private or withdrawn |
| A blank publisher's `--number`, or a version signed before an unchanged `publish`, won | Where the order was unknown, it was enough that any peer had taken the publication | That excuse is deleted, with the tracking behind it |
| One flipped bit lost the note | It had no checksum, and a bad one was skipped | It has one, and a damaged note prevents a go |
| `--min-version` blamed a publication (bug 33) | The made-up target was taken for a rival | It is marked as made up |

`kestrel fleet` also dropped a note if *any* head that it had heard satisfied it. Now only the newest counts.

A command that changes nothing signs nothing that a later head could name. Never letting it yield would give NO-GO to two publishers
who take turns, after one harmless repeat. So it yields only if its peer had neighbours, the head names the version, and the head's
date is later. A wrong clock can defeat that last test, but only for a publisher that also worked apart.

**Tests.** `tests/system/test_last_word.py`, which fails on 087e4df, and `tests/release/ancestry_test.cpp`.

**Cost.** Heads are about 17 bytes longer, under even tags that older readers skip. Two machines that sign the same files make rivals.
After a recovery with `--number` on a blank machine, the old publisher gives NO-GO until it publishes again or its note is deleted.
The note has a new format; the old one is still read.

**A clock that is ahead.** A head whose date is over a minute in this machine's future now orders nothing, and `NAME.doubted` keeps that
finding after the date has come. A publisher whose clock is so far ahead therefore stops the go after another's repeat, even if it did sign later.
If the head arrives only after its date, it is the same, byte for byte, as one that a right clock signed later. Only a repeat that signs
a version, or never yields, could tell them apart, and each breaks a documented use.

What is left is an expected failure in `tests/system/test_open_witnesses.py`.
