# A closed file or folder was opened again when its tree could not be found

**Found by** a model testing the clients: with both the link and the state folder deleted, and with a version folder that root had closed to the peer before a new `--out`.

**Cause.** The last tree was found only by the link or a ledger. A tree that the peer could not reach seemed to have nothing closed.

**Fix.** With neither, the door is closed to match the newest version folder. For a tree that is out of reach, the folders above it are still examined.

**What failed.** The first try also looked at a withdrawn version's folder, which the peer itself closes, and so shut the door further. The store's power-cut test showed that.

**Test.** `tests/system/test_door.py`, `…the_loss_of_both_the_link_and_the_state_folder` and `…closed_to_the_peer_too…`.

**Still open.** A save and a `chmod` between two looks leave the same file as a save with that mode. See `tests/system/test_open_installs.py`.
