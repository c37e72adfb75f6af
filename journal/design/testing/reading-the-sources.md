# Reading the code against its sources

**Problem.** The simulator's disk behaves as its author believed Linux does, so it cannot show a wrong belief. Nor does any
test fail for a caveat that is written down. So the disk, socket, cipher and zstd code was read against Debian 12's manual
pages and the sources below, and each caveat in the docs was asked: does this excuse a wrong result under default settings?

## Mismatches

| Source | The code assumed | Effect | Fix |
|---|---|---|---|
| syncfs(2) reports writes that failed "since the last syncfs() call" | Each bundle hears of its own failures | With two bundles of over 32 files, one took the error and the other reported lost bytes as durable and complete. A new test failed at its fourth seed | ebe7f61: each failure goes to every writer. The descriptor is also opened before the first write |
| fcntl(2): the kernel ends a lease after `lease-break-time` | A lease that was granted has lasted | A peer suspended for 45 s inside one write would put its date over another program's edit. Reasoned, not reproduced | ebe7f61: `F_GETLEASE` at the end, or the file is hashed again |
| mmap(2) promises new times only by the next `msync` | Every write moves a file's times | A wrong `complete`, which [the audit](audit.md) found | eb7d276: pages are cleaned before they are hashed, and tmpfs gets a second pass |
| `udp_send_skb` in older kernels holds the length with its headers against 64 segments | 64 always pass | One run of 64 short datagrams would turn offload off until the next start. Not reproduced: this kernel is newer | At most 60 |

The obvious fix for the last was a trap. Adding `SYNC_FILE_RANGE_WAIT_BEFORE` to the existing write-back call would have
made the writer's own handle wait. Linux's `file_fdatawait_range` advances that handle's error cursor, so its next `fsync`
would have succeeded after a failed write. The wait is made on the reading handle. On overlayfs it is `fdatasync`, since
the pages belong to the file beneath; the audit's reproduction passed once there.

## Caveats that excused a fault

| Caveat | Options | Choice |
|---|---|---|
| An edited file whose date was put back counted as decay, and was overwritten | Always keep a copy: one flipped bit in 12 GB would then need 12 GB free. Or use the time of change, which no program can set | The second (0af9a61). The ledger records the last time of change that was ours. Doubt errs towards a copy, as for decay in a file that was repaired before a restart |
| A `discarded` could be lost if output was unread for 2 s before a kill | Hold the store until it is read, so that a stuck reader stops delivery. Or save the event | Saved, and repeated at the next start (d48ad15) |
| `kestrel fleet` said GO for "all known peers", even for a publisher alone | Remember more peers, which cannot cover one that was never on. Or require the number | UNCONFIRMED and exit code 1 without `--expect` (5420d3b). Tests that expected GO there now give the number or expect the new verdict |
| Not written down: a later release's ledger or identity looked like damage, and was replaced | A version file, which one flipped bit could turn into a lasting refusal. Or the records' own version byte | The byte, and only if no copy of the record has this release's (0af9a61) |

A neighbour's head of a later format was also dropped in silence. It is now logged.

## What agreed

- **Noise.** Both handshake messages and both transport keys match the published vector for
  `Noise_IXpsk0_25519_ChaChaPoly_SHA256` in flynn/noise, which is now a test. That pass did not read the
  specification itself, and the second found what a vector cannot show.
- **Nonces.** One counter for each direction, never reset. RFC 9001's limit of 2^28 packets of up to 2 KiB is enforced, and
  the 96-bit nonce is what OpenSSL's manual gives for ChaCha20-Poly1305.
- **Sockets.** `sendmmsg` loses the error after a partial send, and the loop meets it again at the next message. Each
  refusal in `udp_send_skb` (`EINVAL`, `EMSGSIZE`, `EIO`) leads to plain sends. Receive offload joins only equal datagrams
  and one shorter, which is how we split them.
- **Files.** An exchange may swap a file and a folder. `fsync` reports to handles that were open at the failure, and ours
  stay open. Any error of `FICLONERANGE` falls back to writing.
- **zstd.** Output is bounded by the signed size, and nothing relies on its determinism: a repacked segment is hashed.

## A second pass: Noise's own text, and the kernel's

Read: the Noise specification, revision 34, sections 1 to 15; OpenSSL 3.0.22's pages on ciphers, HMAC and verifying;
and the sync and UDP paths of Debian 12's Linux 6.1.197.

The processing rules agreed, as the vector had suggested. Every Noise mismatch was in how we used the
handshake, which no vector covers. None was a known attack, but this was the last chance to change the wire.

| Source | The code did | Effect | Fix |
|---|---|---|---|
| Noise 14: a pre-shared key has no use outside Noise | The fleet's secret was that key, and also keyed beacons and went into the fingerprint | Outside the proofs | d5d9fee: the key is derived from the secret |
| Noise 14 and 5: a protocol's name fixes the cipher, and transport messages have no associated data | `Split`'s keys went into AES-GCM under a ChaChaPoly name, with the header as associated data | The same. The first pass had excused it | d5d9fee: they only derive our keys, with the cipher's name |
| Noise 7.7 and 14: forward secrecy needs ephemeral keys that stay secret, and none may be used twice | All came from one seed and a counter, kept until exit | A hibernated laptop's memory could rebuild every key since its start. A virtual machine resumed twice would repeat them | d5d9fee: each is drawn from the kernel. Simulations keep the seed |
| Noise 7.7: the first message has only the pre-shared key's protection | The docs said that a leaked secret opens no recorded traffic | It opens initiations: an identity and a site label | The docs |
| FAT and exFAT flush the drive's cache in `fsync` and not in `syncfs` | Over 32 files were made durable by `syncfs` alone | Progress was reported while still in the drive's cache. On exFAT through FUSE, a loop device counted 0 flushes for `syncfs` and 1 for a folder's `fsync` | 940f8ab: an `fsync` of the folder follows. It took 0.01 ms on ext4 and XFS, and 2 ms there (one run each) |
| `sync_filesystem` returns 0 on a read-only file system, and 6.1's `ext4_sync_fs` on one that has shut down | Success meant durable | After a disk fault, progress that was not saved could be reported. Not reproduced: on this newer kernel ext4 and XFS gave `EIO` | 940f8ab: that `fsync`, and a look at the read-only flag. The tests play the kernel's part |
| `udp_send_skb` refuses by route: its MTU, which one ICMP message lowers, or its IPsec | One refusal ended segmenting for all, and the log blamed the driver | One odd neighbour cost the fast path until the next start | 3e9bd72: remembered for each address |
| NFS refuses an exclusive `flock` to a handle for reading | `status` took one to see whether a peer runs | On NFS it would always say no (not tried). Anywhere, two at once could take each other for a peer | A handle for reading takes a shared lock |

For the second row, we could have dropped the associated data and run a true `AESGCM` handshake. But the dialler does not
know the responder's processor before the first message. Deriving costs two HMACs at each end of a connection.

Giving the [starved peer's fix](../swarm/tail.md) a test meant moving it into `TurnReader`, which showed two gaps. The socket was
read only if the wait had found it ready, so a process stopped just after the wait still moved its time past unread
datagrams. And the two clocks behind a datagram's time were read in the order in which a pause makes it seem to have come
early. Both are reasoned, not reproduced, and the second has no test. Taking either half of the old fix out fails a test.

**Departures from Noise that stay.** A bad reply does not end the handshake, or anyone who saw a ticket could end a dial.
OpenSSL refuses points of small order, which section 12.1 allows but discourages. There is no `Rekey`: a connection ends at
2^28 datagrams, far below the reserved nonce and AES-GCM's 2^56 bytes.

**What agreed.**

- `IXpsk0` is valid (7.3, 9.3, 9.4). The responder sends nothing sealed until it is confirmed, so only its reply, with the
  signed heads, has weak forward secrecy. The replay window marks a counter only after decryption (11.4). The salt comes from
  the handshake hash (11.2). The version is in the prologue, and the AES flag is inside the handshake.
- OpenSSL: the tag is set before the final call and read after it, buffers are the same or disjoint, only a result of 1
  counts as a good signature, and nothing is used after a failed open. We use none of its generator.
- A new descriptor hears of a failed write only if nobody has yet (`errseq_sample`). So the store keeps its handles, and
  after a failed sync writes the ledger and the log anew.
- ICMP errors and a full queue's `ENOBUFS` never reach an unconnected socket without `IP_RECVERR`: the first pass was wrong
  to think that they might. A dual-stack socket takes `IPV6_PKTINFO` with a mapped address, and segments IPv4 too.

## Left

- Keys are not wiped from freed memory, and a virtual machine that is resumed twice repeats the nonces of its open connections.
- No test drives a connection to its limit of 2^28 datagrams.
- On tmpfs, a mapped write to a source's file after its last pass is not seen. Nothing in the file's times shows it.
- syncfs reports no errors before Linux 5.8, and `fuse_sync_fs` does nothing unless the connection enables it. So
  [each file is synced there](../store/commits.md#where-the-whole-sync-cannot-be-trusted).
- A differing `--seed-from` is read whole at each start until the bundle is complete. It costs time only, and avoiding it
  needs a stored index of the seed.
- `--exit-when-complete` exits with 0 and a warning if no peer answers. Its copy is verified, but may not be the newest.
- A later link version gets no message of its own, because such a datagram cannot be told from a stranger's.
