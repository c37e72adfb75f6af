# Trust records, format 1 (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

The operator's signed decisions on machines and keys. keys.md tells how to make them. Code: `src/net/trust`.
Varints are LEB128, and *sized* is a varint length and then that many bytes.

1. **A machine is admitted if it is listed, or has a ticket from the current join key.** A revocation lists every other known machine and changes the join key.
2. **Each head names the records under which it was signed.** A peer takes it only once it has them, and lets nobody in while it holds a version whose records it lacks. So whoever can give a later version refuses the revoked machine.
3. **There is no lasting group key.** Each cast, broadcast and export has a random key, which goes only to members. Until the first policy, that is anyone with the fleet's secret.

Nothing expires. Until the first decision there are no records, nothing on this page is sent, and the fleet's secret alone admits a machine.

## Keys

All are Ed25519. The *fleet's id* is the first publisher's public key. Each signature below covers a label, that id, and its content.

| Signature | By | Label | Content |
|---|---|---|---|
| Entry | A publisher, or the recovery key | `kestrel trust 1 entry` | The entry's bytes before it |
| Charter | The first publisher | `kestrel trust 1 charter` | The public recovery key |
| Ticket | A *voucher* | `kestrel trust 1 ticket` | One identity. It travels as the voucher's public key and the signature |

A machine's recovery key is the one in its `fleet.toml`, or else the first whose charter it sees.

## Entries

The records are a set of up to 4,096 entries in 8 MiB. Their bytes are the entries, each sized, in order of serial and then of SHA-256. A *mark* is the first 8 bytes of that hash.

| Field | Encoding | |
|---|---|---|
| format | 1 byte: 1 | |
| signer | 32 bytes | |
| serial | varint | One above the highest that the signer knew |
| epoch | varint | The signer's. An entry that retires a key has the next |
| tagged fields | as in a head | Lists are sorted, with no item twice |
| signature | 64 bytes | |

| Tag | Field | Value | |
|--:|---|---|---|
| 1 | join | 32 bytes | A public join key. It makes the entry a *policy* |
| 2 | earlier | marks | The policies that were in force |
| 3, 4 | listed, revoked | 32 bytes each | Identities |
| 5 | charter | 64 bytes | In just the entries of the recovery key. Only those may have the next three |
| 6 | publisher | 32 bytes | A key that may publish |
| 7 | retired | 32 bytes | One that never may again. The entry must be a policy, and repeats all members and revoked machines |
| 8 | kept | 32 bytes each | The ids of the retired key's heads that stay valid |

## What follows from them

Two peers' records merge by union, so the result does not depend on the order of hearing.

- The *publishers* are the first key and those that were added, less the retired. An entry of any other signer is dropped.
- Only entries of the latest epoch count, and a policy only if all its earlier ones do. But a publisher's revocation always counts.
- A policy's *members* are those that it lists, and those that are members of all its earlier ones. It is *in force* unless another names it as earlier.
- A machine is *listed* if it is a member of every policy in force, or if an entry that is no policy lists it.

A replacement comes with a second entry, which lets in the machine on which it was made. A machine's standing is the first of these that fits:

| If | It is |
|---|---|
| A publisher has revoked it | revoked |
| This peer knew it to be revoked by a key that is now retired, and no entry has revoked it or let it in since. A peer does not hold that against itself, and of that key's entries it heeds only the policies that do not revoke it | revoked |
| There is no policy, or it is listed | admitted |
| The recovery key has repeated its revocation | revoked |
| Its ticket's voucher is the join key of each policy in force of which it is no member | admitted |
| Its voucher is a listed machine, a publisher or the recovery key. Commands come in so, and a revocation never lists them | admitted |
| Otherwise | waiting |

## Heads

A head's *basis* is a varint count of the entries that retire a key, and the marks of the policies in force. Records *cover* it if they have more such entries, or as many
and all those policies. A head is valid if a publisher signed it and its basis is covered, or if a retired key signed it and it is kept.
One that may yet become valid waits, with all that its sender says after it, until the records change.

The list of kept ids may also hold *tokens*, for ancestors of a head that was signed on the replacing machine and has never changed hands, if their ids are not on record there.
A token is the first 24 bytes of the SHA-256 of `forebear NAME MARK`, with the ancestor's mark in hex, and then that head's number in 8 bytes, highest first.
A version with that mark and a lower number is not valid, since a mark can be forged. But where it is installed, it keeps `OUT/NAME` until the update.

## Connections

A *summary* is the records' length as a varint and, unless that is 0, the first 16 bytes of their SHA-256. A peer's *credentials* are its summary,
and its ticket if it needs one. They go in its [hello](link-in-0.3.1.md#handshake), and the ticket also goes on its [card](../fleet/census-in-0.3.1.md#card), so that a watcher judges each row itself.

A connection carries other channels only once both ends are admitted, and this end has any records that the other offers. Until then it waits, as one of at most 1,024. It then carries only
the messages below, and every 5 s a waiting or revoked machine's own card, as a [handover](../fleet/census-in-0.3.1.md#messages). A peer takes the cards of 256 waiting machines for each change of its records. A connection that new records
no longer admit is closed.

| Byte | Message | Rest | Meaning |
|---|---|---|---|
| `0xf0` | word | varints serial and heard; a byte 1 for a reply; credentials | These are mine now. It is repeated until a word comes back with that serial as heard |
| `0xf1` | page request | summary; up to 64 varints | Send these pages. A peer whose summary has changed answers with a word |
| `0xf2` | page | summary; varint number; up to 1,024 bytes | |
| `0xf3` | acquaintance request | varint first | Send 192 of the machines that you have met. Only an admitted caller gets them |
| `0xf4` | acquaintance list | varints first and total; machines | Each is an id, a sized name and a sized ticket |
| `0xf5` | seals | [see below](#seals) | Only in a broadcast |

A peer fetches the records of anyone whose summary is not that of its own, or of their start. It first takes its own for their start and fetches only the rest, and the hash shows whether that was right.

## Seals

One random key K is sealed for many identities as a *sender's key* of 32 bytes, and 36 bytes for each recipient. The sender's X25519 key is HMAC-SHA-256(K, `kestrel trust 1 sender`).
A recipient's is its Ed25519 key, mapped to the Montgomery curve. Its seal is the first 4 bytes of its id, and then K XOR HMAC-SHA-256(their shared secret, `kestrel trust 1 seal`,
the sender's public key and the id). It knows that K is right because that gives the sender's key. The recipients are the listed machines and, if just one policy is in force, its join key.

## Casts and broadcasts

A peer whose records change ends its [casts](../swarm/casts-in-0.3.1.md), which begin again under new keys. It gives a cast's key only to a neighbour whose summary equals its own. Its [calls](../swarm/casts-in-0.3.1.md#calls-trains-and-answers) use HMAC-SHA-256(secret, the summary's hash) in place of the fleet's secret, so that nobody waits for a key that it cannot get. A peer that is not admitted takes no part in them.

A broadcaster with records spends 1% of its rate on *bulletins*. Those are datagrams whose first byte is `0x3f`, sealed as [announcements](../swarm/casts-in-0.3.1.md#announcements) are under the fleet's secret. They go round all
pages of its records, and then the seals, 28 at a time, of a key that it draws at each start and each change of the records. Under a policy that key takes the secret's place in its announcements.
A listener needs no earlier message, and takes a cast's key only once its records cover the head.

## In the state folder

| File | Content | If missing or damaged |
|---|---|---|
| `trust-ID` | The records, as the peer or `import` has heard them. ID is the first 4 bytes of the fleet's id | The peer gets them from its first contact with another, and rule 2 holds meanwhile. A running peer writes it again. No version is signed while this or the next file is damaged |
| `trust-ID.signed` | The same, as the last command that signed a decision here knew them. Commands lock `trust.lock`, and the peer looks for changes each second | A decision that no peer has heard is lost |
| `trust-ID.voided`, `trust-ID.signed.voided` | The line `kestrel machines 1`, and the ids of the machines whose revocation that file lost with a retired key, and which no entry has revoked or admitted since | A version that is signed here may reach them |
| `trust-ID.signed.revoked` | Likewise, the machines that `revoke` has shut out here | Their voided revocations are not signed again unasked |
| `trust-ID.signed.listed` | Likewise, those that `revoke` and `admit` have listed here | `key replace` asks you to check them too |
| `publisher/NAME.past-ids` | The line `kestrel signed 1`, and the signer and id of each of the last 128 versions that were signed here | `key replace` keeps only those that still have records here |
| `publisher/NAME.past-number` | The line `kestrel taken 1`, and as a varint the highest number that `key replace` has dropped here. The next version passes it | An earlier version of another key may win over the next one, and prevents a go |
| `trust-ID.signed.unheard` | Empty. A key was replaced here while a revocation was known to be missing | Versions are signed again |
| `trust-ID.damaged` | A `trust-ID` that was damaged or unreadable at a start or an import. It counts whenever it can be read. Otherwise no version is signed until the operator deletes it, or the records have its very length again | Versions are signed again |
| `met-FINGERPRINT` | On a first contact or a publisher: the line `kestrel acquaintances 1`, and up to 131,072 machines that have dialled it or whose cards it has seen, as in the message | Machines that are off, and known nowhere else, wait after the next revocation |
