# Only the operator excuses a key

**The problem.** Two laptops were called `debian`, and one was not ready. That one was switched off, the other took its card, and
NO-GO became GO. A model testing the program found it. A key was passed over if a later key of its name had signed that it had
taken over its output folder. An image of a running disk, started elsewhere with its identity deleted, hid a laptop in the same way.

**The rule.** Every key that was heard under a name must be ready, unless it is revoked or the roster gives the name another id.
Having a key's output folder still keeps that key from counting, but never excuses it.

| Option | Result |
|---|---|
| Believe a forerunner only if the new key is younger than its last card | Not built. It ends the moved card, but not the image, nor a card that goes into a new laptop |
| Tell a copy from the original by the inode number of the note | This was the rule before. A moved card and an image both keep the number |
| Believe no forerunner | Chosen. A laptop that lost its state folder and a second laptop with its card leave the same cards, so no watcher can tell |

Both histories are tests in `test_shared_names.py`, and both gave a go before.

**Cost.** After a lost state folder or a new identity, the old key prevents a go once it is not ready, as after a full wipe.
The verdict gives both ids and the two ways out. The advice for a cloned key now ends with revoking it.

**Deleted.** `drop_forerunners`, `add_certain`, `Peer::replaced`, and the marks of copies on cards and in the note, which no release had.

Supersedes: no-key-stands-in.md
