# The tail, and peers that cannot keep up

**Problem.** The last 1% of a peer's bytes should take at most 3% of its time at the median, and 5% at the 99th
percentile. It would take 1% at full speed. The rest is round trips spent topping up, and waiting for one slow parent.

**What is built.** A parent aims just under the need and tops up, so it wastes little. Once the missing bytes would take
under two round trips, asks turn eager and it aims above. A parent with nothing else to do helps with the piece that
would finish last, and up to four split its need by their speeds. A parent that is silent for 0.4 s and two round trips
loses its asks. We did not measure these one by one.

The tail's share of a peer's time, simulated. An upset strikes a fifth of the peers about 1.3 s before the median ends.

| `flat.toml` | 512 MB, one seed: median, p99 | 128 MB, mean of two |
|---|--:|--:|
| No upset | 1.2%, 1.2% | 1.4%, 1.6% |
| They die | 1.2%, 1.4% | 1.5%, 1.9% |
| Their uplinks fall from 40 to 0.1 Mbit/s | 1.3%, 3.1% | 1.6%, 5.1% |

A trickle is worse than a death. We think that is because each packet that does arrive renews the child's patience, and
because the slowed peers, who must finish too, can hardly send their own reports.

Overlap matters most where round trips are long. On satellite links the tail is 1.7% and 2.7% with the grid, and 3.7% and
5.2% with disjoint groups. On the chain it is 1.9% and 4.4%, against 6.8% and 9.5%.

## A starved peer wasted ten times as much, and only outside the simulator

On the link bed (`bench/starved.toml`), three of 15 peers had 5% of a core, where they would use 12%. They served less, as
intended. But 8 to 9% of their packets were useless, against 0.8% for the others, and two overflowed their downlinks.

We had expected trouble from kernel receive times, which hide a process's own backlog from the delay measurements. The
main fault was another. After reading the socket, the daemon moved the peer's clock to the present. If the process had
been stopped in between, its next report said that everything up to that moment had arrived or was lost, while many
packets still lay in the socket. Parents sent as many again. The simulator could not show this, as no time passes there
between reading and reporting.

Now the peer's clock does not pass datagrams that may be unread, and a backlog that outlasts a turn counts as a queue.

| One run each | Starved peers: useless | their time | The others' time |
|---|--:|--:|--:|
| Nobody starved | 0.7 to 1.1% | 21.4 to 22.3 s | 21.2 to 23.1 s |
| 5% of a core, before | 7.8 to 9.0% | 23.5 to 28.8 s | 20.7 to 21.4 s |
| 5%, after (dce3a6c) | 0.8 to 1.0% | 22.2 to 22.7 s | 20.2 to 20.9 s |
| 4%, after | 0.9 to 1.4% | 22.9 to 24.9 s | 20.3 to 20.6 s |

The machine was busy, and the last two rows have other changes too, so only the waste is a fair comparison. In the
simulator, starved peers still waste 1.5% against the others' 0.75%. We have not found why.
