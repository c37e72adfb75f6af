# `publish --push` borrows a whole peer, which stays out of the fleet's view

**The problem.** A build server needed three commands. The first never ended in a fleet with no bundle, and fetched the whole last version. Each
discarded server then stayed in the fleet's view as a silent machine with an old version, and prevented every head count.

**The design.** The command starts `kestrel run` on its state folder, unless a peer runs there, and otherwise is the usual `publish`. So every
check, the patch, NAT, TCP and the trust records are the ones that exist, and none is written twice.

| Question | Answer | Option that lost |
|---|---|---|
| What is the newest number? | A witness's word, as for `--exit-when-complete`. In a blank fleet nobody can be a witness, so there a first contact that is not cut off and has the same list will do | The test of `rollback`, which asks only for a connection, and can pass before any head has come |
| What does a patch need? | The last version, with the new files as its seed, so only chunks that differ travel | Fetching only the ranges that the patch reads would spare the disk a copy, but needs a second kind of download. Not built |
| Who holds a copy? | A card in the fleet's view, by the rule that `--exit-when-complete` has. The command watches as an onlooker, so it also works beside a running peer | A new control message |
| How does the server leave no trace? | Its peer gives no card | Calling it a relay: by the verdict's rules it would be listed for good, and prevent a go after a withdrawal |

**Measured,** once, on loopback with two peers: an edit of 2 bytes to a bundle of 106 MB, pushed from an empty state folder, took 3 s. All three
machines together sent 166 kB, and the patch had 192 bytes. The state folder then took 306 MB: the old version, the snapshot, and the new version.

**What still stands.** The third copy is needless: the peer installs what was published because `OUT/NAME` exists. With a peer that was already running, "in touch" is the weaker test of `rollback`.

**A wiped first contact is a limit.** Take a new fleet whose first contact has just started, and an old one whose only first contact was wiped while no laptop
is in reach. A new server has the same key and fleet file in both, and gets the same datagrams. So it signs in both or in neither. To sign in neither, the
first push would need `--number 1`, and each later one would be refused with it, so no build script could be written once. The command now warns whenever it
begins a bundle. `test_push.py` shows the rest: where the old version wins, there is no go, and the next push goes on from it.
