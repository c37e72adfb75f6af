# A moved output folder was taken for another one

**Found by** a model testing the store. The user stopped the peer, renamed the output folder or mounted its drive elsewhere, and gave the
new path. A download began again from zero. An update sent the old version's signed files to `_aside`. After a kill just after the
exchange, the replaced tree was written as the staged one, and a user's edit in it was lost. With a link left at the old path, the
peer copied the staged tree onto itself, and waited on its own lease.

**Cause.** The path in a ledger was taken for the folder's identity. The switch was judged at the old path, where nothing was, and the
ledger's `switching` then vouched for a tree in the new folder that nobody had examined.

**Fix.** `store::locate` runs before anything acts on a bundle's ledgers. If a version's staged tree or its dated files lie in the peer's
folder, and no longer at the old path, or both paths lead to one folder, the ledger takes the new path, and only then is the switch judged. A ledger about another folder
vouches for no tree here. In a copied folder, a tree that bears a version's dates is compared with that version's index.

**Tests.** `ProofOfASwitch.WorkInTheOldTreeOutlastsTheMovingOfTheOutputFolder`, `Places.AMovedOutputFolderCostsNoProgress` and
`Places.AnUpdateOfAMovedOrCopiedOutputFolderSetsNothingAside`. Each fails without the fix.

**Cost.** No format changed. A folder that was copied without its files' dates is still taken for another one: the files that the next
update changes go to `_aside`. `test_an_update_of_a_copy_without_dates_sets_no_signed_file_aside` in `test_open_places.py` is expected to fail.
`History::describe` could know such a tree by its hashes. That was not tried, since its answer also decides which modes are the owner's wish.

**Not taken.** A name for the folder, kept in `.kestrel`, would miss folders of earlier releases, and `mv OUT/* NEW`, which leaves it behind.
