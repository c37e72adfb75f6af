# `publish --push` borrows a whole peer, which stays out of the fleet's view

**The problem.** A build server needed three commands. The first never ended in a fleet with no bundle, and fetched the whole last version. Each
discarded server then stayed in the fleet's view as a silent machine with an old version, and prevented every head count.

**The design.** The command starts `kestrel run` on its state folder, unless a peer runs there, and otherwise is the usual `publish`. So every
check, the patch, NAT, TCP and the trust records are the ones that exist, and none is written twice.

| Question | Answer | Option that lost |
|---|---|---|
| What is the newest number? | A witness's word, as for `--exit-when-complete`. In a blank fleet nobody can be a witness, so there a first contact that is not cut off and has the same list will do | The test of `rollback`, which asks only for a connection, and can pass before any head has come |
| What does a patch need? | The last version, with the new files as its seed, so only chunks that differ travel | Fetching only the ranges that the patch reads would spare the disk a copy, but needs a second kind of download. Not built |
| Who holds a copy? | A card in the fleet's view, by the rule that `--exit-when-complete` has. The peer counts the fleet, so every way in works | An onlooker, which has only UDP |
| How does the server leave no trace? | Its peer gives no card, but leaves its name with the first contacts | Calling it a relay: by the verdict's rules it would be listed for good, and prevent a go after a withdrawal |

**Measured,** once, on loopback with two peers: an edit of 2 bytes to a bundle of 106 MB, pushed from an empty state folder, took 3 s. All three
machines together sent 166 kB, and the patch had 192 bytes. The state folder then took 306 MB: the old version, the snapshot, and the new version.

**The first contacts speak three times:** at the start, just before the signing, and after a holder has been found. Each time only a word that a source gave
after the question counts, whether the peer was running or not. If the fleet's only source was its only publisher, the push itself ends that, so the last
word need only be a first contact's agreement.

**The visitor reads `kestrel.toml` itself,** and passes over what concerns the machine's bundles and services. A list of options to pass on lost: it leaked a password, and dropped every new limit.

**A wiped first contact.** A new fleet, and an old one whose only first contact was installed afresh, send a new server the same datagrams. To sign in neither
breaks every script that runs `init` and pushes. So a blank fleet needs `--number 1`, except in the hour after `init`, and then only if the first contact has no trace of
an earlier state folder at that path. A first contact that is replaced within that hour still misleads a push. With such a trace, not even `--number 1` is signed. A wiped contact that a stale peer has taught sends just what one sends that a current peer has taught. To wait for a second teacher would stop a fleet of two for good, and two can be stale.

**What still stands.** The third copy is needless: the peer installs what was published because `OUT/NAME` exists. A state folder has one output folder, so on a
machine whose service is stopped, a push stages that one bundle there, and switches nothing. A state folder of its own lost, since the version must be on record where `run` and `rollback` look.
