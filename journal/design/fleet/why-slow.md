# Telling why a machine is slow

## The problem

In a trial of the daily work, a forgotten cap, a thin link and 65% loss all showed as `receiving`. Headquarters could see that a site was late, and not what to tell
it. The view had to name the cause without adding to an [idle camp's traffic](../swarm/idle.md), and without making the rows of 5,000 peers older. A watcher takes in about one byte a second for each.

## Where the figures travel

The first two were rejected by reasoning.

| Option | Cost |
|---|---|
| On the signed card, rounded, as the format had planned | Each change is a new card of about 200 bytes for three or four keepers, watched or not. A keeper rewrites its file for each card that is not ready |
| The watcher asks one peer when its row is opened | A new message that is routed down the tree. The CSV and a site's cause need every row anyway |
| **Caps, pause and release on the card; measurements in six more bytes of the pulse** | Five bytes on a usual card. Pulses travel only while somebody watches |

The rate is sent again every 12 s, and six more bytes each time would have added about 40% to the steady load, by arithmetic. So a pulse of one unit now replaces only the start of the last one, and
readings are renewed only when they have moved by more than their noise. They stand still while no data comes, and the disk is asked for its free space only during a watch.

| Simulated, one seed | Before | After |
|---|---|---|
| An idle camp, mean of eight, MB a day | 1.68 | 1.69 |
| The same, watched | 5.68 | 5.53 |
| Age of a row among 5,000: median, 99% | 5.6 s, 14.4 s | 5.9 s, 15.0 s |
| The first count of 5,000 | 42 s, 2,424 kB | 46 s, 2,448 kB |

## Who decides the cause

A watcher cannot tell a thin link from a slow sender by rate and loss. The peer can, since its rate control knows whether senders use what they are granted. So the peer names its bottleneck in three bits:
whichever of cap, processor, link and senders has held for most of the last five seconds.

That alone would blame the senders of every laptop in a camp. So a peer also gives 19 bits of the key of its main sender, and the watcher follows those until it meets a peer with a cause of its own, or with
a cap on sending. By arithmetic, one such mark in a hundred is ambiguous among 5,000, and then names nobody.

| Simulated, seeds that were not tuned on | Named rightly |
|---|---|
| A cap; a thin link under a higher cap; 65% loss; the sender's cap; the cap of a mesh's source | 20 of 20 each |
| A camp of four behind 1 Mbit/s | 16 of 20 |
| The same, with the rule below | 58 of 60 |

Our wrong guess was that a gateway has its link to itself. Now and then a second member tries it for about 20 s. Each then gets half, with room to spare, and both blamed their senders. A peer that has found its link
full now keeps that finding while it fetches from both sides of it. In the other two seeds a member reported over 50% loss on a link that loses 20%. We take that for an overflow during such a trial, and did not confirm it.

The figure for loss that senders plan with leans towards 20%, so by arithmetic a clean link would have shown 1%. The view has the plain count.

## Pausing

| Option | Why, or why not |
|---|---|
| Caps of zero | The view's own traffic counts against `--up`, so the machine would fall silent |
| Drop all neighbours | The same, and resuming costs 32 handshakes |
| **Treat every version as if its disk had stopped answering** | That path already ended requests, withdrew offers and gave up the gateway's office |

Withdrawing offers was not enough. In the simulator a paused caster still sent up to 212 kB/s, since it counted as able to cast, and served whoever asked. It now refuses both.
A pause is not saved, so a forgotten one cannot outlive a restart.

## A full table

A count that had lost cards was built never to settle, and the verdict was only made for a settled count. So the reason `list_full` was not shown, and the operator saw a count that timed out. It now ends at once with that reason.

## The first count of 5,000 in 15 s: not reached

| `census-bench`, one seed | All rows are in | Settled | kB at the watcher |
|---|---|---|---|
| As it is | 37 s | 46 s | 2,448 |
| A card waits 4 s, not 1 s, before it is sent again | 28 s | 45 s | 2,307 |
| No peer changes its parent for a cheaper one once it has joined | 26 s | 41 s | 1,558 |
| Both | 27 s | 42 s | 1,552 |

Over a third of the bytes are branches that are sent again after a change of parent. But sending each card once does not get near the aim. The cards are 1 MB, which takes 15 s at the 96 kB/s that a watcher grants
and 30% loss, and the lull that ends a count adds 8 s on these round trips. Neither change was kept. We expect the second to leave more edges between sites, for which idle camps would pay all day.

## What the page does not say

It names the bundle whose file has changed, and not the file. The page has no password, and a file's name can be a patient's.
