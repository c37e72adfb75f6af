# A list of heads goes with its card

**The problem.** A card holds about 33 versions, and stands for the rest by the hash of a list. A go is true only if no unread list has a newer head,
and a laptop that is off counts only if its list can still be read.

| Option | Result |
|---|---|
| Any unread list prevents a go | Not built. One retired laptop that went off while catching up has a list that nobody ever had, and would block for good |
| Compare heights | What we had. A lower list can have a newer head, and a promotion adds no height |
| Remember more lists | 45 kB each with 500 bundles, and any number is too small for some fleet |
| **Read the lists of those that answer, and of those that have published** | Every head begins at a publisher, whose card or list has it |

A card lists its own publications before other ready copies, and says if some did not fit. Its keepers then fetch the list, so it outlasts the publisher.
A list is kept while a card names it. It is stored and sent as its difference from another, which is one page.

**Left.** The peer of `publish --push` leaves no card. If only laptops that are now off have heard its version, and their lists are lower and lost, the go misses it.
A watcher [used to lose them at each exit](../../bugs/bug-a-saved-roster-lost-its-lists.md).
