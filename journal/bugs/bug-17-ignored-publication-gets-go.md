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
who take turns, after one harmless repeat. So at first it yielded only if its peer had neighbours, the head names the version, and the head's
date is later. A wrong clock can defeat that last test, but only for a publisher that also worked apart.

**Tests.** `tests/system/test_last_word.py`, which fails on 087e4df, and `tests/release/ancestry_test.cpp`.

**Cost.** Heads are about 17 bytes longer, under even tags that older readers skip. Two machines that sign the same files make rivals.
After a recovery with `--number` on a blank machine, the old publisher gives NO-GO until it publishes again or its note is deleted.
The note has a new format; the old one is still read.

**A clock that is ahead** did defeat the dates. A first fix doubted any head with a date in the future, but one that arrived only after its
date was the same, byte for byte, as one that a right clock had signed later. I had thought that only a repeat which signs a version, or never
yields, could tell them apart. A third way works: the repeat gets a random id, peers pass that on, and the next head names the ids that its
signer has heard of. A repeat yields only to such a head. The date in the head, the doubt and the test for neighbours are deleted.

It costs a channel, one small message to each neighbour for each repeat, and a file `NAME.heard` on each peer. A colleague who was out of touch
from the repeat until signing now leaves a NO-GO on the first publisher, even if the signing came later. Nothing can show that it did.
The tests are the last two of `test_last_word.py`, and `tests/node/repeat_relay_test.cpp`.
