# Exports, formats 2 and 3 (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

`kestrel export` writes each bundle as a folder `NAME-vNUMBER.kestrel`. It needs no links, modes, sparse files, unusual
names or files of 4 GiB, so FAT32 and exFAT hold it, and any program can copy it. Code: `src/store/sticks`.

Everything in the folder is sealed with ChaCha20-Poly1305 under one random *content key*, which only the fleet's secret
unlocks, or after a revocation only a member's own key. Whoever finds a stick learns the folder's name and the sizes of its files, and nothing else. Import does not use
the name, so the folder may be renamed to anything that ends in `.kestrel`. If a folder's name would differ from
another's only in letter case, export adds eight digits of the version's identity.

| File | Content | Nonce |
|---|---|---|
| `data0000`, `data0001`, ... | The segments in order, not packed, each sealed alone and followed by its 16-byte tag. The whole run is cut into parts of 1 GiB | The segment's number |
| `index` | The [index pages](../bundle/index-in-0.3.1.md), each as a varint length and its bytes, sealed together | 2^63 |
| `head` | The label, below | |

A nonce is four zero bytes and then the number in eight, little-endian. There is no associated data.

## The label

| Field | Encoding |
|---|---|
| magic, format | `KSEX`, and 2 for a whole version or 3 for [an update](#updates) |
| recipients | A varint count. Each is a byte for its kind, a varint length, and the content key in a form that this recipient can open |
| head | A varint length, and the signed head sealed under the content key with the nonce 2^63 + 1 |
| checksum | The SHA-256 of all the bytes before it. It tells a damaged label from another fleet's |

A reader skips recipients of kinds that it does not know. Kind 0 is the fleet's secret: 32 bytes of salt, and the content key sealed with the nonce 0 under
HMAC-SHA-256(secret, `kestrel export 2` followed by the salt).

A machine that has [trust records](../net/trust-in-0.3.1.md) writes kind 1 instead. It is sealed likewise, and holds those records after a varint length, and then the content key. Under a
policy that key is [sealed for each member](../net/trust-in-0.3.1.md#seals) and for the join key. Import saves the records before it installs anything.

## Updates

A version that has an audience has `.trial` after its number. An update's folder is `NAME-vNUMBER.since-N.kestrel`. It has the whole index, but its data has only some segments. In place of
the head, its label seals these fields:

| Field | Encoding |
|---|---|
| head | A varint length, and the signed head |
| base, since | The 32-byte identity of the oldest version that it starts from, and that version's number as a varint |
| bytes | A varint: the plain size of its segments |
| segments | A varint count of runs, and for each the gap since the last and its length, as varints |
| patches | A varint count up to 8, and each patch's signed head with a varint length, oldest first |

Each patch lies in a folder `patchNUMBER` beneath, with `index` and data as above and no label. Its key is the HMAC-SHA-256 of its
identity under the content key. The segments are those that the patches cannot make, from whichever of their bases a machine starts. If the exporting
machine lacks a patch, there are none, and the segments are all that the base lacks.

Import copies the patches to the state folder, where the store applies them and the peer later serves them. It builds on the machine's own version, or on a
whole export of a base on the same stick, which it reads without installing it. Failing those, it first installs another update there that leads to a base.

## Writing and reading

Export checks the free space first, and each segment's hash as it copies. Once all bundles are written and synced, it reads
each back from the medium, past the system's cache. Only then does it write `head`, so a folder without one was cut short
or did not read back. Exporting again over the same version keeps the content key, so it writes the same bytes and can
only mend the export. A folder that holds another version, another fleet's export or a later format is left alone, and
that bundle fails. Export writes only `head`, `index` and the parts that this version has, and leaves any other file alone.

While it works, export locks the empty file `NAME-vNUMBER.kestrel.lock`, so a second export of that version to that place
fails and changes nothing.

Import trusts only the publisher's key in the fleet file, and what the trust records make of it. It checks the head, the pages and each segment, and installs
through the same store as a download, with the same atomic switch. From a damaged copy it installs nothing and keeps the
sound segments, so that another stick or the network need supply only the rest. It passes over a version older than one that
the machine knows, and needs the peer on that state folder to be stopped.

## Format 1

Release 0.1.0 wrote the same files with nothing sealed, and its label is `KSEX`, the byte 1 and the signed head. Import
still opens such an export, and so can anyone who finds the stick.

Export never changes one, since removing or writing over a file erases nothing on flash. It looks for such a label in the
folder that it is given and in each folder directly beneath, whatever their names. It names each that it finds, says to
wipe the stick, and exits with 1. It still writes the bundles whose folders are free. Without its label, an old export
cannot be told from a sealed one that was cut short, so such a folder is named but fails nothing.

## The publisher's memo, format 2

`STATE/publisher/NAME.chunks` is a format byte (2), a version's content hash, a keyed hash of the release, the compressor and the
secrets that were searched for, and then the version's first 192 MiB of [lists of chunks](../bundle/index-in-0.3.1.md), each with a varint length.
With it, `publish` says how much of the next version is new, compresses no unchanged segment again, and searches no unchanged
archive again. It may be deleted. Format 1 had the version's identity and the 8-byte hash of each chunk, and is still read.

`NAME.lock` beside it is locked while that name is being published. `NAME.snapshot` is a snapshot that is still being written, and
`NAME@base.snapshot` its base. Both are locked too. One that a killed command has left goes at the next `publish` or `withdraw`, or when the peer starts. `NAME.spare` is 256 KiB of noise, which
`withdraw` removes to make room on a full disk. If that is missing, it takes `_spare`, which earlier releases wrote, or another name's.
The empty files in `NAME.spare-files` do the same for a disk that has no inode free. `publish` and a peer's start make both.
