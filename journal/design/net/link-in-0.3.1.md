# Link format, version 3 (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

A peer uses one UDP port for all its connections. No datagram exceeds 1,232 bytes, which fits a 1,280-byte IPv6 path.
Integers are little-endian. `sized` is a LEB128 length and then that many bytes. An *address* is a sized IP (4 or 16
bytes) and a 2-byte port. Nothing here depends on the calendar.

The top four bits of a datagram's first byte are the version. Any other first byte is dropped and counted.

| First byte | Datagram | Layout |
|---|---|---|
| `0x31` | initiation | first Noise message; at least 600 bytes in all, and this release sends 600 |
| `0x32` | reply | ticket (8), second Noise message; never larger than the initiation |
| `0x33` | sealed | receiver's index (2), counter (3), encrypted message, tag (16) |
| `0x34` | deferral | see [Come back later](#come-back-later) |
| `0x14` | beacon | see [LAN discovery](#lan-discovery) |

In every version, an initiation has at least 500 bytes and a 1 in the low four bits of its first byte. A peer that gets
one of another version from 1 to 7 sends nothing back, and names the address in its log. It cannot authenticate that, so
it names each address once, and at most 16 in an hour. Beacons are still of version 1, so a peer of 0.1.0 on the same
LAN dials this one and is named.

## Handshake

The handshake is `Noise_IXpsk0_25519_ChaChaPoly_SHA256`, with the prologue `kestrel link 3`. The pre-shared key is
HMAC-SHA-256(fleet secret, `kestrel link 3 handshake`). Each ephemeral key is drawn from the kernel, and the static key is
made afresh at each start. A peer's lasting identity is an Ed25519 key, which signs
`kestrel link 3 static key` followed by the static public key. Each message's payload is a hello:

| Field | Bytes | Meaning |
|---|---|---|
| identity, certificate | 32, 64 | the Ed25519 public key and that signature |
| run | 8 | random for each start |
| connection | 4 | the sender's id for it; ids only grow, and the low 16 bits are its index |
| release | 3 | of the sender's program: major, minor, patch |
| capabilities | LEB128 | bit 0: the sender has AES instructions. Bit 1: it is a command, whose identity ends with it. Bit 2: it reads a bearing's [sources](../fleet/census-in-0.3.1.md#being-in-touch). Unknown bits are ignored |
| fields | sized | each a LEB128 tag and a sized value, with rising tags. Unknown tags are skipped, and a missing number is 0 |

| Tag | Field | In | Value |
|--:|---|---|---|
| 1 | site | both | the site label, of at most 64 bytes |
| 2 | ticket | initiation | LEB128, random; the reply begins with it |
| 3 | doubted | initiation | LEB128: the responder's id for a connection that has stopped answering |
| 4 | note | initiation | LEB128, for [membership](membership-in-0.3.1.md) |
| 5 | seen as | reply | the address from which the initiation came |
| 6 | greeting | reply | the sender's newest heads, as [notes](../swarm/swarm-messages-in-0.3.1.md#notes), in the room that is left: about 360 bytes, less the label and the credentials. Only a caller that is admitted gets one |
| 7 | credentials | both | for [admission](trust-in-0.3.1.md#connections). A fleet with no trust records has none |

Bytes after the fields are padding. A later feature needs no new version of the wire: it adds a field or a capability,
and a dialler that wants a longer reply sends a longer initiation.

The dialler does not wait for time-outs. It sends copies of the same initiation with gaps of 25 ms, 50 ms and so on up to
1 s (200 ms for first contacts), for 5 s. It then listens for 8 s more, which is the longest round trip allowed. The responder answers each copy with the same stored reply. The
dialler is connected when a reply arrives. The responder is connected when any sealed datagram arrives, and sends nothing
but replies until then. Noise would end a handshake at its first bad message. Here a bad reply changes nothing, since anyone
can send one, and the dialler encrypts nothing more until a good one comes.

### Come back later

A responder that is too busy for a handshake may answer an initiation with a deferral, which costs it no key agreement and
no memory. The dialler then stops sending copies.

| Field | Bytes | Meaning |
|---|---|---|
| `0x34`, ticket | 1, 8 | |
| nonce | 8 | random |
| wait | LEB128, encrypted | milliseconds until the dialler should come back, up to ten minutes |
| advice | the rest, encrypted | up to 256 bytes for [membership](membership-in-0.3.1.md): other peers to try |
| tag | 16 | |

The cipher is ChaCha20-Poly1305, keyed like a sealed datagram's but from HMAC-SHA-256(K, the first nine bytes), where K is
HMAC-SHA-256(fleet secret, `kestrel link 3 deferral`). So any holder of the fleet's secret who sees the initiation can read
or forge a deferral. That can delay a dial, and no more.

### What a stranger can do

| It sends | It gets | It costs |
|---|---|---|
| an initiation without the secret | nothing | one failed decryption: no key agreement, no memory |
| a forged reply | nothing | a look-up, because the ticket travelled encrypted. Two key agreements if it saw the ticket in a reply, until that dial ends |
| a recorded initiation, to the peer that answered it | nothing, while that peer runs and the ticket is among its last 65,536 | two decryptions |
| a recorded initiation that doubts a live connection, from its address | nothing; that connection's other end gets a pong | two decryptions |
| a recorded initiation, to another peer | one reply for each copy, never larger, to one address, for 18 s; it cannot read them | one handshake; at most 8,192 await confirmation |
| a recorded sealed datagram | nothing | a look-up |

So an eavesdropper can learn that an address runs a peer of the fleet. Ruling that out takes a clock or the responder's
key, and a newcomer has neither. Holders of the fleet's secret can read initiations, even ones recorded before they had
it, but not replies or sealed datagrams of other peers' connections. Keys are not wiped from freed memory.

## Sealed datagrams

Sealing adds 22 bytes. The cipher is AES-256-GCM if both hellos set the AES flag, and otherwise ChaCha20-Poly1305. These
are not Noise's transport messages: each direction's key is HMAC-SHA-256(its key from Noise's `Split`,
`kestrel link 3 AESGCM` or `kestrel link 3 ChaChaPoly`), and the 6-byte header is the associated data. The nonce is the
full 64-bit counter, laid out as Noise does for that cipher.

The receiver takes the first counter with the given low 24 bits that is not more than 16,320 behind the next one
expected, and accepts each counter once. A connection ends after 2^28 datagrams one way (330 GB), or 2^36 forgeries.

The top four bits of a message's first byte name its channel: 0 link, 1 data, 2 report, 3 membership, 4 site, 5 census, 6 repeats,
7 [cast](../swarm/casts-in-0.3.1.md), 12 [search](../swarm/swarm-messages-in-0.3.1.md#search), 15 [trust](trust-in-0.3.1.md#connections).
The link's own messages are:

| Byte | Message | Rest |
|---|---|---|
| 0 | ping | token (8); if it is 1, also a byte 1 while the sender finds the path too small |
| 1 | pong | that token; if it is 1, also the size of the largest datagram since the last such pong (2) |
| 2 | goodbye | nothing, or a byte 1 to a keeper if the peer is stopping; sent four times within a second |
| 3 | filler | zeros. With none, it is a keepalive |

## A connection's life

| Situation | What happens |
|---|---|
| Nothing heard for 20 s (24 s at the responder) | Ping, which also keeps a NAT's mapping. |
| The other end is exempt from `--up`, and has sent no report for 18 s | Ping, and again every 18 s. The exemption holds while the pongs come as quickly as on a local network. |
| A message sent and nothing heard for 3 s | Ping. Pings repeat every 0.4 to 1 s until anything is heard. |
| Pings unanswered for 2 s and a round trip | Dial that address with `doubted` set. A peer that still has the connection sends a pong on it. One that has restarted, or sees the dial come from a new address, makes a new connection. |
| One end is *passive* | That end answers pings and sends none. [Membership](membership-in-0.3.1.md) uses this for contacts that it does not need itself. |
| Both ends are *quiet* | Each sends a keepalive every 28 s, which is not answered. An end pings after 87 s of silence, or 29 s if it has heard no other connection either. It dials only once, and gives up at 115 s. |
| Both ends are *dormant* | Nothing is sent, and nothing times out. An end that wakes pings, dials once, and gives up after 30 s. |
| Nothing heard for 80 s, sleep included | The connection ends. |
| The newest datagram comes from another address | It is accepted. That address gets pings with an unguessable token, no more bytes than it sent, and becomes the peer's address when a pong returns the token. That pong goes to wherever the ping came from. On a quiet connection the address gets up to 14 pings, at most once in 14 s. |
| Two connections to one run, as after simultaneous dials | Both ends keep the one whose two ids have the greater sum, then the greater salt (the handshake hash's first 8 bytes). |
| A dial reaches a run that is already connected | The new connection is dropped, unless the old one has stopped answering, or is by another address whose path is too small. |
| A known identity, a new run, the same address | A restart: the old connection ends at once. |
| A known identity, a new run, another address | The old connection has 3 s to answer. If it does, the state folder was cloned: both stay, and the log says so. |
| Datagrams over 500 bytes are being sent | Every 5 s, a ping with token 1 asks whether they arrive. After a miss, fillers go with it. Twenty misses in a row are logged at both ends as a path that is too small. |

## Which address and port a peer sends from

A responder sends from the address that was dialled, because a NAT or firewall would drop anything else. It keeps that with
the connection, so a stranger's datagram leaves nothing behind. A dialler leaves the choice to the system's routes, and so
moves to a link that comes back. A responder whose connection is doubted answers both ways.

A dial may leave from a *spare port*, which the system chooses. That gets past a router that is stuck on a wrong entry for
the peer's own port. Such a connection also sends each ping from the peer's own port, and moves back once one gets through.
The spare is closed after it has heard nothing for 30 s.

If an interface stops sending and fills the socket's buffer, each of the machine's addresses gets a socket of its own, on
the same port, until no buffer has been full for a minute.

## LAN discovery

A peer sends beacons to UDP port 7399: to each IPv4 network's broadcast address, or to `ff02::1` on an interface with
only IPv6. A link-local address is used only where there is no other, or between different IPv4 networks. In any message, bytes 4 to 7 of such an address hold the
sender's number for the interface, and a receiver that is connected over a link-local address puts its own there. It is off with `--no-lan`, and when the peer listens on loopback.

| Field | Bytes | Meaning |
|---|---|---|
| `0x14` | 1 | |
| sender | 8 | random for each start |
| new | 1 | 1 in the first seven beacons after a start or a change of address |
| address | 7 or 19 | where the sender listens |
| usual | 0 or 7 | its IPv4 address, in the further beacon that such an interface sends to `ff02::1` with its link-local address. A receiver on that IPv4 network ignores this beacon, and so does 0.3.0 |
| check | 16 | the start of HMAC-SHA-256 of the above, keyed by HMAC-SHA-256(fleet secret, `kestrel link 1 beacon`) |

A peer may dial the address inside a good beacon, never the datagram's source, so a replay draws nothing to whoever
sends it. After its first seven, a peer has a turn every 15 to 30 s, or within a second of hearing a new peer, and skips
it if it has heard four others since its last.
