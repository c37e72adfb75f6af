# Bug 28: a lasting false NO-GO, or a count that never ends

**Found by** models testing the fleet's view, field use and large numbers.

| How it showed | Cause | Fix |
|---|---|---|
| A laptop that was stopped at 35% loss vanished | If its three farewells were lost, its goodbye looked like a change of neighbour | The goodbye itself says that the peer is stopping. Eight farewells |
| A keeper forgot all but 32 laptops, and all of them if they lost power together. Seen with 200 real peers | A small bound, and a guess that the silence was its own | 8,192, and no guess |
| The page's restart forgot a finished laptop | See bug 24 | |
| The page counted for ever once all were off | A watch settled only with a child | A peer answers alone after 8 s |
| NO-GO on a publisher that was off for 32 versions | Heads named only 32 ancestors | They also name each other publisher's last version |
| Clones of an image made with `import` counted once | `import` made the identity | Only a peer makes it |
| A finished laptop was on no list once its keepers were off too | Its card stayed with them | Cards are handed on towards an anchor, once each, and kept on disk. Handing all on at each stop would have cost the square of the fleet |
| The ninth watcher gave up and blamed the network | It took a refusal for silence | It waits up to 90 s, and names the limit |

**Tests.** `tests/census/fresh_count_test.cpp`, `test_fresh_go.py`, `test_last_word.py`, `test_kept_cards.py` and `test_counted_once.py`.

**Still open,** in `test_open_go.py`. Machines that share a name count only while they run. Telling them apart by their marks would count
a broken laptop beside the spare that took its name, which is a false GO.
No cure is possible without that. In one history, laptop A finishes and is packed, and then B does the same under A's name. In the other, A
finishes, is switched off and breaks, and its spare B takes its name. A sends nothing after it is off, so every peer gets the same bytes at the same
times in both. Any rule gives both the same count, and two is false in the second. The cure is to give each laptop its own name.
A network card does tell clones of one image apart, but a spare has another card too, so it does not tell these two histories apart.

A silent laptop that missed an update did not count for a `--bundle` that its card omits. Peers now keep their last 16 lists of heads in memory, and a
watcher asks for those of silent peers too (`test_kept_cards.py`). A keeper saves the lists that its cards name, so they outlast a restart.
The cost is one more file, in fleets with many bundles. A list that no neighbour of the watcher has still gives no go.

A publisher restored from a backup over 32 versions old cannot tell its last publication from one that it signed after the restore, which was ignored.
Only a head that names it shows that, and a head has no room for all its ancestors. Dates would give a false GO with a wrong clock.
With today's heads no safe rule exists. Take a version 1 that the fleet built on, and another version 1 that was signed after a restore to an empty
folder. The record of each has the same form, and a head of version 35 from the same machine names neither. To excuse the first is to excuse the second,
whose files never went out. A cure is possible with a new format: each version would carry the ids of all its ancestors in a page that a peer fetches
and keeps. That was not attempted.

Two cheaper cures were thought through and dropped. A head could name each machine's run of versions by a random id and its highest number, but
a restored disk image continues its run, so its rival would pass for an ancestor. And a note that a neighbour once took the version is also
true of a publisher that worked apart with a few laptops. Each trades this false NO-GO for a false GO.
