# One packet for a whole channel

This entry is the first design, as it stood in 025a61c, and its figures are of that commit. **2392b9f is the first commit of the main line in which a cast does the main job:**
there `demo --shared --peers 6` took 1.16 times the bound. [How a cast starts](starting-a-cast.md), [how it runs](running-a-cast.md) and
[the broadcast](interleaved-broadcast.md) have since been redone.

## The problem

Release 0.1.0 sent a copy for each laptop, so 40 laptops on one channel took 45 times as long as they needed to. The design follows a prototype that had been measured on real
sockets: a blind first pass, reports in turn, and a probe to decide. Its summed repairs were left out, so that every packet stays a mix of one group. Longer segments, of up to 44 groups, take their place.

## What went wrong on the way

| What we saw | Cause | Change |
|---|---|---|
| On a shared radio the gateway changed every few seconds, and was as often a laptop as the wired box | Members' estimates of their uplinks swung | A casting gateway stays in office, and a member that hears its site without loss is preferred |
| A cast overflowed a queue | It ignored the reports that showed so | It heeds them |
| One member's repairs came late | They waited behind a latecomer's second pass | Whatever would hold up the others waits |
| A crowd that started together got no cast | Its handshakes filled the channel, and the probes with it | Members dial less, and the caster probes until they fall quiet |
| An urgent bundle took 72 s against 33 alone | Casts knew no priority | See [updates.md](../../../docs/updates.md) |
| A flat fleet passed `--up` by 7% | Peers with one label probed from 100 ms apart, and probes were not counted | See [matrix.md](../testing/matrix.md) |

`kestrel demo --shared` took 1.31 times the bound for six peers and 10 MB, against 6.85 with `--no-multicast`, and 1.33 for 30 peers and 40 MB. Each is one run of the first working cast.
In the fault suite, 200 seeds on shared channels and 60 with a forger kept the promises.

## Not measured, and open

This page was put together from the commits, and lacks the figures of each change by itself. There are none yet for promise 5 on a channel, a thousand members, 250 teams, what overlap gains, or a
newly tuned NORM. After laptops restart, a cast often fails to start for an update: five laptops then took up to 4.9 copies.
