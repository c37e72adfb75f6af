# A seed that was damaged after `complete` was shown as `checking`, and is not fetched

**Found by** a model testing the network and seeds.

**How it showed.** One byte of a complete seed changed, or one file went. The verdict was rightly no go. But the page and the metrics said
`checking`, which means "on its way", and counted no straggler. With a holder in reach the peer was still incomplete after 70 s. A restart completed it.

**Cause.** The store told the node of a change only in a published folder. And it gives up only a seed that has not been whole since the start.

**Fix.** A seed that is kept though it is damaged is reported as `modified`, like a published folder. That makes it a straggler.
Test: `test_a_seed_that_changes_once_complete_is_reported_as_modified_until_it_is_right`, which fails on the old code.

**Still open.** The peer does not fetch what the seed has lost until it starts again. That was how it first worked, and it was undone
([bug 48](bug-48-seeds-and-shares-that-go.md)): a program read its own changes in the seed, while the copy in `OUT` got a go.
`Places.ASeedThatAProgramChangesIsNotMadeUpForByACopyElsewhere` guards against that, and it was not tried again. A program that reads the seed
also sees a decayed or missing file. A wait was judged safer than a go for it.
Expected failure: `test_a_file_that_a_complete_seed_loses_is_fetched`.

**Left as it is.** A file that is added to a complete seed does not end its go, as in an installed copy. The manual lists what makes a seed stop counting: a
change to a signed file, or a database's log with content. Counting any new name would end the go whenever a program reads a database in WAL mode
there. The added file is noticed at the next start, or after the next change to a signed file.
