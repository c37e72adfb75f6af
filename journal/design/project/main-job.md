# The main job, and the design that does it

**The job:** one signed bundle to every peer, verified. **The number:** the last peer's time over the capacity bound,
which is the time that the network's tightest cut needs at (1 - loss) of its rate.

**The baseline** is commit `2817604`, the first that did the whole job with real processes, sockets and disks. On the
link bed's `smoke.toml` it ended with status ok at 1.24x the bound (5.67 s against 4.57 s). Its swarm, in the
simulator on `field.toml`, gave 1.21x. [real-sockets.md](../app/real-sockets.md) times it against later commits.
`bench/main-job PATH/TO/kestrel` runs on its binary and on every later one; use the current script, since that
commit's own copy passes a wrong option.

## The design, and why

| Choice | Reason |
|---|---|
| The peer is a state machine without I/O, and the store an actor behind messages | The daemon and the simulator run the same code, so a fault replays from its seed. Nearly all tuning was done in the simulator, which ran `field.toml` in 8 s |
| Receivers pull, with asks and a rate as repeated state | Any report may be lost. A sender subtracts what it has in flight from the stated need, so top-ups need no timer and no acknowledgment |
| One coded path for segments and index pages | Each is a blob with a hash and a length. Pages get loss tolerance and rate control with no second transport |
| A data packet names an ask, not a segment | An ask names one blob of one version and its number is never reused on a connection, so promise 3 holds by construction, at two bytes a packet |
| A rate budget for each end of a link | See [rate-control.md](../net/rate-control.md) |

## Where it left the starting design

- **Segments are content-defined**, not cut at fixed offsets. With fixed cuts one inserted byte changes every later
  segment's hash, and an update must then fetch chunk lists for the whole bundle. See [chunks.md](../bundle/chunks.md).
- **The whole index comes before any data.** It costs one round trip for a single file of up to 512 MB, whose index is
  one page, and the store knows the file layout before its first write. See [index.md](../bundle/index.md).
- **No null-space vectors.** Where spans differ, the receiver asks an unfinished holder for three blind mixes of each
  group. A useless one says, 255 times in 256, what the vector would have said, and a useful one is progress. We did
  not build the vectors, so this is a choice by argument. Blind probes are dear when they run needlessly: they once
  made 23 to 35% of the packets in `camps.toml` useless.
- **Loss is sometimes a signal.** The design said that loss alone is none. Loss above what an empty queue shows is, and
  without it shallow queues dropped up to 98% of what was sent.
- **A holder suggests segments** that it has given to nobody, in place of refusing to give one twice. A refusal costs
  a round trip, and a suggestion three bytes.

## Wrong guesses

- We expected the start to be limited by whole segments doubling through the fleet. With recoding, peers relay from
  their first packets on: in the simulated `field.toml` the downlinks are 77% full 1.25 s after the start, when no peer
  has more than 3% and 93% of packets are recoded.
- We expected the schedule to be the hard part. The first version of the picker is nearly unchanged. Almost every lost
  percent, and every collapse, came from misreading a queue.
