# Signed settings

## The problem

Headquarters could see that a cap slowed a camp, and lifting it took a visit. Hurrying a bundle made a version, which turned packed laptops with the
right bytes into a no-go.

## How they travel

| Option | Verdict |
|---|---|
| A bundle with a reserved name | Caps, pauses, hours and `only` bind bundles, so a setting could cut a machine off from the next |
| A channel and a file of their own | Catching up, sticks, broadcasts and restores would each be written a second time |
| One more field in a trust entry | Chosen. All of those work already, and a replacement drops the old key's entries by itself |

The records hold 4,096 entries, and a nightly script would have filled them and left no room for a revocation. So an entry goes once the *same* signer
has overruled all of it. Dropping it for another signer's would make the result depend on whether that key's replacement came first. Settings may take
half of the entries.

An entry's serial is at least the signer's date in milliseconds. Otherwise a second publisher, or one with a restored state folder, would sign a
setting that loses to an older one, with no sign of it. A wrong date does no lasting harm, since a serial is also above all that are known.

## `only` and `site`

The label is in every handshake and in five parts of the peer, and the patterns are in the store. Changing them in a running peer would have added a
path to each. Instead `kestrel run` makes the peer anew, which is the path that a changed option already takes. It does so inside the process. A new
process could not read a fleet file that came from a pipe, or that only root may read. The records are handed over in memory, or a full disk would
make it restart for ever.

A card has the hash of the settings that the machine goes by, and its own label if that differs. The watcher works out the same from its records. One
hash of all settings would have been simpler, but a cap for one camp would have shown every packed laptop as pending.

A machine that is off counts by its last card. If its `only` has since changed, that card cannot show the bundles that it now lacks, so it prevents a
go. Judging the old card by the new patterns would spare a laptop whose patterns were narrowed. But a card with too many bundles to list vouches for
them only as a number, and that would have given a false go.

## Four places that passed a setting over

| Place | Rule | Option that lost |
|---|---|---|
| The disk's queue and room went by the head's priority | The store has the trust records anyway, so `Room` looks the priority up there | A request of its own from the node, which `import` would have lacked |
| `publish --priority` made a version of unchanged files | If the bundle would not have that priority otherwise, `publish` signs it as a setting. So the last word holds, also over an earlier `set` | Refusing, and naming `set`: a build server has only the one command |
| `import` went by the peer's last patterns | It works out `only` as the peer does, after it has read the stick's records, and notes it for `status`. It takes `site` for that | |
| A broadcast ignored the hours | Its listeners are outsiders, as those of a routed cast are. So it also obeys an allowance and a metered link. Withdrawals and bulletins go on | A pause, which also stops the bulletins, and so would cut listeners off from the next setting |

The library can still make a version for a priority alone. A rollback needs that, and the fault suite uses it as earlier releases did.
