# Four faults that the fixes of the go brought

**Found by** a model testing those fixes. Its scripts showed each on the real program.

| How it showed | Cause | State |
|---|---|---|
| With eight others watching, a ninth page said go beside a running, modified laptop | A peer had been allowed to end its count with no child, so that a fleet that is all off gets an answer. It did so even beside neighbours that had refused it | Fixed: it may do so only with no live neighbour |
| Two finished boxes of one image counted as one | The machine's mark took a tunnel's empty address for its network card's | Fixed: addresses that are empty or zero are passed over |
| `publish` twice with no peer running, then a colleague's version: no go | Not traced. The second command probably counts as a later word that nothing proves the colleague's version to follow | Open |
| With syncs of a second, a publisher's `fleet` counts for ever once a colleague has published | Not traced. The count probably takes its own slow syncs for a pause, and starts afresh | Open |

The two fixes were checked with the finder's scripts, and have no test of their own yet. The two open faults are false alarms, which is
less harm than the false go that the same changes ended. They have expected failures in `tests/system/test_open_go.py`.

The expected failure for a date that jumps ahead passed once under load, for a reason that was not traced. It is therefore the only one that is not strict.
