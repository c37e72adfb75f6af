# No key stands in for another

**The problem.** Two laptops were called `debian`, and one was not ready. There was a go if that one lost power in the
first seconds of a watch, or if it was shut down and another operator asked. A model testing the release found both.
The watcher gave a name to the key that answered last, as to a spare, unless it had itself heard both run together.
Three earlier fixes had each widened "heard together". But a spare and a namesake leave the same cards, so no watcher can tell.

**The rule.** Every key that was heard under a name must be ready. A key is passed over only on somebody's word: it is
revoked, a later key of that name has signed that it took over its output folder, or the roster gives the name another id.

| Option | Result |
|---|---|
| Hand "heard together" on through the fleet | Not built. Two laptops that are never on together still pass for one |
| Any shared name is a no-go | Not built. It blocks two laptops that are both ready, and is no safer |
| The rule | Four new system tests fail on 5a6e004d and pass with it. Of the older ones, that in which a spare takes over a name had to change |

**What the rule brought with it.**

- A key that waits to be admitted is not ready either. Before, a member that answered stood in for it.
- An id can go stale: the laptop is wiped, and its old card still says "verified". So a key that the roster names does
  not count while it is off, if an unready key with its name has been heard since. Revoked keys already had that test.
- Many lists have an `ID` column of their own, and an asset number such as 100234 is six hex digits. So an id has at least 16,
  and a column with none is passed over with a warning. The first plan, six digits as in the table, would have broken those rosters.
- Two keys can name each other as forerunners after a restore. Both are judged then, or the name would vanish from a head count.

**Cost.** After a full wipe or a spare, the old key prevents a go as soon as it is not ready, which is at the next version at
the latest. The verdict gives both ids and the two ways out.

**What failed.** At first any signed forerunner was passed over. But a copy of a *running* laptop's output folder names that laptop as its
forerunner too, and a test got a go that way. We took it for a limit, since inode numbers change at each mount of FAT. But the two errors are not alike.
The note now has its own file's inode number. If that differs, the forerunner still does not count, and still objects. So on FAT the cost is a no-go.

**Left.** A copy with the same inode number, as an image of a running disk has, is what a power cut and a lost state folder would leave. So is a copy
of a note of an earlier release.

**Deleted.** `census/namesakes` (114 lines), its tests (109), `drop_replaced`, and the 12 s for which a count waited when two keys met.
Saved rosters that list namesakes still open.

Supersedes: bug-new-namesake-stands-in.md, bug-late-namesake-forgotten.md
