# Four faults that the fixes of the go brought

**Found by** a model testing those fixes. Its scripts showed each on the real program.

| How it showed | Cause | State |
|---|---|---|
| With eight others watching, a ninth page said go beside a running, modified laptop | A peer had been allowed to end its count with no child, so that a fleet that is all off gets an answer. It did so even beside neighbours that had refused it | Fixed: it may do so only with no live neighbour |
| Two finished boxes of one image counted as one | The machine's mark took a tunnel's empty address for its network card's | Fixed: addresses that are empty or zero are passed over |
| `publish` twice with no peer running, then a colleague's version: no go | Not traced. The second command probably counts as a later word that nothing proves the colleague's version to follow | Open |
| With syncs of a second, a publisher's `fleet` counts for ever once a colleague has published | Each look at the state folder held up the loop for over 3 s, which counted as a pause and began the count again | Fixed: the loop runs on while another thread reads or saves. Tested in `test_last_word.py` |

The first is tested by `AWatcherThatItsNeighboursRefuseEndsNoCount`. The open fault has an expected failure in `tests/system/test_open_go.py`.
