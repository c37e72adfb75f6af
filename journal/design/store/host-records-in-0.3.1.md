# The fleet file, the key, the configuration and the host's records (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

## TOML files

All are flat TOML in UTF-8, of at most 32 KiB, with LF or CRLF line ends and perhaps a byte order mark. Names may be in any
letter case, `_` equals `-`, and `peers` equals `peer`. A list of one may be a plain value. An unknown name is an error.
`format` is 1, also when it is left out, or 2 in a `fleet.toml` that has `recovery` or `join`. Any other is refused. Errors give the line but never quote it, as it may hold
a secret.

| `fleet.toml` | Value |
|---|---|
| `publisher` | The first publisher's Ed25519 public key: 64 hexadecimal digits. It is the fleet's id, and stays even when that key is replaced |
| `secret` | 32 random bytes, likewise. It decides who is a peer |
| `fingerprint` | Optional. The first 4 bytes of SHA-256 of the text `kestrel fleet fingerprint`, the public key and the secret |
| `recovery` | Optional. The public [recovery key](../net/trust-in-0.3.1.md) |
| `join`, `policy` | After a revocation: the private join key, and the [basis](../net/trust-in-0.3.1.md#heads) that names its policy, in hexadecimal. `publish` refuses a state folder whose records do not cover that |
| `checksum` | Optional. The first 4 bytes of SHA-256 of the lines `recovery`, `join` and `policy`, as Kestrel writes them |
| `peers` | First contacts, as `HOST` or `HOST:PORT` |

A peer with one wrong digit in a key would get only silence from the fleet. The fingerprint turns that into an error at
the start, and lets people compare two files without reading out the secret.

`publisher.key` has one setting, `private-key`: the 32-byte Ed25519 seed in hexadecimal. It is checked against the fleet
file and the trust records before use. `recovery.key` has `recovery-key`, likewise, and its [`charter`](../net/trust-in-0.3.1.md#keys). A comment in each key file holds
HMAC-SHA-256(secret, `kestrel key file`), which `publish` searches for as it does for the secret. So it refuses a copy of a key that it has never seen.

`kestrel.toml` holds the options of `kestrel run`.

## Records in the state folder

Each is text, replaced atomically. Losing one loses no data.

| File | First line | Then | If missing or damaged |
|---|---|---|---|
| `contacts` | `kestrel addresses 1` | Members to dial at the next start, one `IP:PORT` a line. Written at most once a minute, and at exit | The peer uses its first contacts |
| `address` | the same | Where the peer listens, or last did | `kestrel fleet` uses the first contacts |
| `unheard` | `kestrel unheard 1` | `discarded` events, as JSON lines, that standard output did not take in time | They are not repeated |
| `hooks/NAME.done` | `kestrel hook 2` | The id, in hexadecimal, of the last version whose `--on-complete` command succeeded, and after that line the path of the tree that it ran on. Where there are no links, a further line has the name of the home that the tree came from. A record with no path is given the present one, unless the version was placed there after the record's date. A record of format 1 is taken over at the start if it is younger than `STATE/stuck`, or than an `identity` of format 2 beside it. Otherwise it is removed, since 0.1.0 wrote one after a failure too | The command runs again |
| `hooks/wanted` | None | Nothing. It exists if the peer has an `--on-complete` command | `kestrel status` names only commands that have begun |

These are binary after their first line. Varints are LEB128, and fixed-size integers are little-endian.

| File | First line | Then | If missing or damaged |
|---|---|---|---|
| `starts` | `kestrel starts 2` | The peer's public key, and then its count of starts, whether it is cloned and its challenges, as on its [card](../fleet/census-in-0.3.1.md#card). A new key keeps only the count. On a full disk it is written in place. Format 1, which is still read, has the count in decimal, and its `starts-seal` is removed | The count begins again, until the peer is [shown a later card](../fleet/census-in-0.3.1.md#the-order-of-cards) |
| `hooks/NAME.tried` | `kestrel hook attempts 1` | The HMAC-SHA-256 of the command under the version's id; varints for its runs, and for those in a row that may have stopped the machine; a byte 1 if the last did not end by itself; 8 bytes that name the peer's process, or zeros once that has exited by itself; a varint length and the system's boot id; perhaps varints for the command's process id and its start, in ticks since the boot | The counts begin again |
| `hooks/syncs` | `kestrel syncs 1` | A line with the boot id. Then, for each run that exited with 0 in that boot, a varint length and its name, and a varint count of disks. The name is the HMAC above in hexadecimal, the peer's process and the number of the run, or empty if the run cannot count. Each disk has a varint length and its mount point, and a byte: `y` if it was synced, `n` if that failed, or `?`. The process that syncs holds a lock on that byte. The file is never synced | A success that is not on record runs again |
| `publications/NAME.last` | `kestrel publication 2` | The publisher's key, a varint length and the name, varints for the number and the total bytes, the version's id and its content hash, of what was last published or withdrawn here. Then a byte 1 if that version was there already; a byte 1 for an open version, 2 for a private one or 3 for a withdrawal; varints for the series, serial and salt of that [repeat](../swarm/swarm-messages-in-0.3.1.md#repeats); a byte 1 if another machine signed the version; and the SHA-256 of all that. A trial has format 3, with a varint length and its audience before that hash. Format 1, which is still read, ends after the first of those bytes | If missing, a go is possible even if the fleet ignored it. If damaged, there is no go |
| `publications/NAME.next` | the same | The next record, while its version is being written. It is in force once that has a ledger, and is then renamed | `NAME.last` stays in force |
| `publications/NAME.heard` | `kestrel repeats 1` | The [repeats](../swarm/swarm-messages-in-0.3.1.md#repeats) of that name that the peer has heard of | A version that is signed here while no peer runs leaves no go where they were made |
| `publications/NAME.replaced` | the same | The same record, written once the peer has seen a head that replaces that version for all its machines | The newest head must show that again |
| `publications/NAME.followed` | the same | Likewise for a later trial that knew of it | Each standing trial must show that again |
| `publications/NAME@ID.prior` | the same | An earlier `NAME.last`, for as long as all that followed it here was for fewer machines. `ID` is the first 16 digits of its version's | As for `NAME.last` |
| `publisher/NAME.stamp` | 2 | The line `kestrel stamp 2`, and the time of birth, or else of change, that `NAME.past-ids` had at the last publication. It differs in a copy of the state folder | A copy is not noticed. If the next version skips numbers while the peer has no neighbour, it cannot be rolled back |
| `publisher/NAME.floor` | None | The last head with a floor that was published here | A version that follows a thief's withdrawal may have a lower floor |
| `publications/NAME.ancestors` | `kestrel ancestors 1` | The [earlier publications](../swarm/swarm-messages-in-0.3.1.md#protests) that the newest head no longer names | A publisher from an old backup may prevent a go |
| `publications/NAME.heads` | `kestrel heads 1` | Only while the fleet has several keys: for each key, up to 32 heads that no head of the same key replaces, each after a varint length | After a theft, the next version that is signed here may forget a colleague's withdrawal or trial |
| `publications/protests` | `kestrel protests 1` | For each [protest](../swarm/swarm-messages-in-0.3.1.md#protests) that is not settled: a varint length and the loser as in `NAME.last`, a varint for the winner's count of replaced keys, and a byte 1 if the loser was published here | Only its signer and other witnesses object |
| `publications/NAME.earlier` | `kestrel earlier repeats 1` | A varint for a series of this machine's repeats, and the first 4 bytes of the identities of up to 12 before its last, oldest first | A backup from before the last repeat prevents a go when it is restored |
| `last-contact` | `kestrel last contact 1` | A byte 1 while the peer is [in touch](../fleet/census-in-0.3.1.md#being-in-touch), and 8 bytes of Unix time at which it last was. Overwritten in place, so also on a full disk, when that byte changes and every 10 minutes | `kestrel status` gives no date |
