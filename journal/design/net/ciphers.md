# Ciphers, fingerprints and the segment hash

## The problem

These were a relay's largest stage: 2.9 of 14.8 ms for each MB, and 7.7 of 24.6 on a processor with only SSSE3. A hand-written AEGIS had shown
what could be had, but only reviewed, packaged cryptography may ship.

## Sealing a packet

These are Debian 12's libraries on one Sapphire Rapids core, the best of 15 warm runs. *AVX2* has AES-NI but no VAES or SHA, as a Core i5 of
2014. *SSSE3* has none of them. Both are this core with features masked. Figures are ms/MB in messages of 1,384 bytes.

| | ns for 40 bytes | All features | AVX2 | SSSE3 |
|---|--:|--:|--:|--:|
| OpenSSL 3.0, AES-256-GCM (before) | 304 | 0.45 | 0.42 | |
| OpenSSL, AES-128-OCB | 288 | 0.33 | 0.31 | |
| Libgcrypt 1.10, AES-256-GCM | 179 | 0.36 | 0.39 | |
| **Libgcrypt, AES-256-OCB** | 178 | **0.24** | **0.30** | |
| Libgcrypt, AES-128-OCB | 162 | 0.19 | 0.24 | |
| intel-ipsec-mb 1.3, AES-256-GCM | 64 | 0.14 | 0.25 | |
| libsodium 1.0.18, AES-256-GCM | 185 | 0.72 | | |
| Nettle 3.8, AES-256-GCM | 129 | 0.75 | | |
| OpenSSL, ChaCha20-Poly1305 (before) | 1,034 | 1.16 | 1.05 | 1.58 |
| **Libgcrypt, ChaCha20-Poly1305** | 361 | 1.03 | 0.99 | **1.20** |
| intel-ipsec-mb, ChaCha20-Poly1305 (its SSE4 code in the last column) | 356 | 0.64 | 0.96 | 1.31 |
| libsodium, ChaCha20-Poly1305 | 450 | 1.31 | | |

Half of OpenSSL's time at this size is its way of passing parameters. intel-ipsec-mb is the fastest with AES, but it is for x86 only, needs
SSE4 and takes 13 MB, so it would be a second implementation beside another. Libgcrypt is one for every processor. A relay opens one copy and
seals about 1.3, so it saves about 0.5 ms/MB, or 0.9 with SSSE3. AES-128 would save 0.1 more, which is not worth a shorter key.

The header of a sealed datagram is no longer associated data. It is part of the nonce, which protects it as well. That took a
packet from about 330 ns to 250.

Libgcrypt also says which features it uses. So a measurement that masks AES now gets ChaCha20, as a real weak laptop does.

## Fingerprints

A segment's fingerprint is taken twice: beside its hash, and when it is read back from the disk.

| ms/MB, in bulk | All features | AVX2 | SSSE3 |
|---|--:|--:|--:|
| None: SHA-256 again | 0.81 | 2.62 | 2.87 |
| OpenSSL, Poly1305 (before) | 0.11 | 0.19 | 0.35 |
| Libgcrypt, Poly1305 | 0.36 | 0.33 | 0.32 |
| OpenSSL, GMAC | 0.09 | 0.08 | |
| Nettle, UMAC-64; UMAC-128 | 0.12; 0.24 | 0.10; 0.16 | 0.10; 0.16 |
| XXH3, which has no bound against a forger | 0.09 | 0.07 | 0.07 |

UMAC-96 was taken. It lies between those two, keeps the bound of one in 2^80, and needs only SSE2. It takes 0.15. So it costs a relay about 0.1 ms/MB on this
processor, and saves about 0.4 on an old one. Fingerprints cannot come from the packets' tags, which cover mixes and not the bytes that reach the disk. Dropping
them would mean either hashing twice or trusting the disk.

## The hash

It stays SHA-256. Debian 12 has BLAKE3 only for Rust and Go. BLAKE2b takes 1.2 ms/MB on all three, so it would save 1.5 without SHA instructions
and cost 0.4 with them. An index with both hashes would give each processor the better one, for a new format, 32 bytes a segment and a slower
`publish`. That was the largest gain left for old laptops. New bundles [now use BLAKE3](../store/blake3.md), and fingerprints use GMAC where there is AES.
