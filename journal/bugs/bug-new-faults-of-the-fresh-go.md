# Four faults that the fixes of the go brought

**Found by** a model testing those fixes. Its scripts showed each on the real program.

| How it showed | Cause | State |
|---|---|---|
| With eight others watching, a ninth page said go beside a running, modified laptop | A peer had been allowed to end its count with no child, so that a fleet that is all off gets an answer. It did so even beside neighbours that had refused it | Fixed: it may do so only with no live neighbour |
| Two finished boxes of one image counted as one | The machine's mark took a tunnel's empty address for its network card's | Fixed: addresses that are empty or zero are passed over. A second tester showed the same with a bridge's fixed address, so hardware now comes first and bridges last. Tested in `test_counted_once.py` |
| `publish` twice with no peer running, then a colleague's version: no go | A repeat yielded only if its peer had neighbours at that moment | Fixed: it is enough that a neighbour later names that version, before any other is known. The later date is still needed. Tested in `test_last_word.py` |
| With syncs of a second, a publisher's `fleet` counts for ever once a colleague has published | Each look at the state folder held up the loop for over 3 s, which counted as a pause and began the count again | Fixed: the loop runs on while another thread reads or saves. Tested in `test_last_word.py` |

The first is tested by `AWatcherThatItsNeighboursRefuseEndsNoCount`.
