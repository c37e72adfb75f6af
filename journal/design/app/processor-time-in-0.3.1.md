# Processor time (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

On a weak laptop the processor can be slower than the link. This page says how a peer saves processor time, and what it
does when it has too little. The measured costs are in [performance.md](../testing/figures-up-to-0.3.1.md#processor).

## Beats

A wake-up finds cold caches, and costs as much as dozens of packets. So while data flows, a peer reads, plans, reports and
sends all at once, and then sleeps until its next beat (`node::Beat`). The kernel notes when each datagram arrived, so the
sleep does not count as a queue. The rest between two beats is the least of these:

| Limit | Reason |
|---|---|
| What rate control allows each flow to send at once: 4 ms at first, and up to 24 ms | A long batch overflows a short queue |
| A quarter of the shortest round trip, or a sixteenth while an index or the last segments are fetched | A request waits for a beat at each end |
| The time of 256 packets | More would gain nothing |

If that comes to under 2 ms there are no beats, and the loop rests for 2 ms at most. A member of a cast rests for 20 ms.
Where the system allows only a small socket buffer, the loop wakes in between to empty it.

## Bursts of one group

A group's 46 kB have left the cache by each visit, at the sender and at the receiver. So a parent sends up to 48 packets of a group in
a row, and a cast up to 16, and each mixes them in one pass. A cast's bursts are shorter where losses come in runs.

While data flows, the heap keeps the memory that it frees (`host::Heap`), and above about 100 Mbit/s it asks for huge pages. A few
seconds after the flow ends, it gives all free memory back.

Packets are [logged](../store/storage-in-0.3.1.md) only for segments that take over 3 s. Above about 8 Mbit/s, one that is within 5 s of its end is not logged either, as long as
such segments hold no more packets than the last 3.5 s have brought (`assemble::Unsaved`).

## Ciphers and hashes

Two peers use AES-256-GCM if both have AES instructions, and ChaCha20-Poly1305 otherwise. A cast uses AES if the caster and all its
neighbours have them. A one-way broadcast always uses ChaCha20.

A process hashes each segment once. Just before that hash it takes a *fingerprint* of the same bytes, which is a
Poly1305 tag under a key that it draws at start and never shows. Reading the segment back from the disk, serving it and the daily
round then compare fingerprints. Bytes with another fingerprint are hashed before they are condemned. Fingerprints are never
stored, so a restarted peer and `kestrel verify` hash everything.

## A second core

When the loop has run for over half of the last 50 ms and the machine has another core, a helper thread solves and hashes
finished segments. Writing and reading the disk always have threads of their own.

## Too little processor time

A peer is *weak* for five seconds after it has slept for under a quarter of half a second. Its reports say so.

| The peer | How |
|---|---|
| Asks for less | Datagrams that one turn cannot read count as a queue, so rate control lowers its grants |
| Computes less | It is sent sparse mixes, and sends them |
| Serves less | While it is still fetching and has slept for under 12% of the last half second, it keeps only its oldest child, so the strong peers do the relaying. It does not if half or more of its neighbours are weak too, or if it is a site's gateway |
