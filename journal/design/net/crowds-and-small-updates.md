# What a crowd spends on meeting, and why a small update trickled

## The problem

5,000 real peers at 1 Mbit/s, 100 ms and 30% loss spent 8.8% of their bytes on control. An update of 20 kB then took 30 s, in which the whole fleet gained one packet a second.

## The trickle

It showed with 300 real peers on two cores, and not with 250 on four. Two faults met.

1. **The publisher dropped all but six neighbours.** Its allowance waits until 1.25 times the bundle has left, which an update never needs. It also forgot, with each version,
   what its link had carried. So a link of 100 Mbit/s could afford 100 bytes a second. It now keeps that knowledge, and control may have what data leaves of it.
2. **Each remaining child granted it about 1,160 bytes a second.** A flow that meets a queue of its own is limited to about what it brings. After a page of one packet that came
   late, that was one packet a second, and the limit outlasted the request. A flow may now always have three packets under way.

We first blamed the publisher's rate control, but its trace showed a budget of 106 kB/s with 1 kB/s in use. Why a budget of 106 kB/s stood on such a link is not traced.
Our first runs also shared a slow disk. They showed that a peer which waits for its own store took itself for starved, and dialled. It no longer does.

## Neighbours

Simulated, a peer at 1 Mbit/s sent 645 kB of control for 10 MB, and 227 kB of it in the first 10 s. It dialled 28 others, at about 7 kB each, and had up to 50 contacts for its six parents.

| Control in all, kB | |
|---|--:|
| Reports on flows | 218 |
| Reports with news | 156 |
| Handshakes | 101 |
| Pings | 63 |
| Questions about the size of packets | 37 |

A link now affords the square root of its rate over 500 bytes a second: 5 neighbours at 100 kbit/s, 15 at 1 Mbit/s and 32 at 4. With 120 peers and 2 MB, that alone took control from 253 to 132 kB.
With 1,000 in place of 500 it gave 172 kB, in a run whose sources served half as much. Dials on advice, through a bridge and of saved addresses keep to the link too.

A first contact now counts 1,000 bytes for each confirmed caller, not only its reply of 400, or its allowance could not grow. The last of 400 peers at 100 kbit/s heard of the version after 4 to 7 s, against 6 to 13.

A crowd also turned to TCP for no reason, where a first contact offers it: 219 of those 400 did within 40 s, while data came by UDP. They had not yet heard of a way to a first contact, so no neighbour counted as outside.
One that sends data now does, and 24 turned in the first 16 s. Trying UDP again sooner gained nothing.

## Results

One run each unless said. The fleets' figures include other changes of the same days.

| | Before | After | Goal |
|---|---|---|---|
| 5,000 real peers, 10 MB: median and last over the bound | 1.30, 1.72 | 1.26, 1.58 | 1.3 for the last |
| There, control; first data for 99% | 8.8%; 8.9 s | 6.4%; 8.7 s | 3%; 10 s |
| There, 20 kB more: median and last | 26.5 s, 30 s | 5.4 s, 8.8 s | 6 s |
| 200 such peers, simulated: control; last | 4.2%; 1.33 | 2.9%; 1.33 | |
| 20 kB to 300 real peers at 1 Mbit/s on two cores: time; control from each | 33 s; 275 kB | 21 s; 131 kB | |
| 20 kB to 400 real peers at 100 kbit/s on one core: time; all that each sent | 40 s; 147 kB | 29 s; 99 kB | 150 kB |
| 250 kB to 400 at 100 kbit/s, simulated, three new seeds | 2.44, 2.28, 2.52 | 2.01, 2.45, 2.25 | 2.0 |

The storm of 799 kB among 1,500 peers was not seen again at these sizes, even with the old code.

## What stands in the way

- At 100 kbit/s the median peer takes 1.5 times the bound. The slowest tenth have thin parents, whose queues they take for their own, and hold their links at half to three quarters. Asking for a
  better holder from three quarters of the link gave 1.87 to 2.41 against 2.13 to 2.45 on four seeds, which is too little to tell. Capping an untimed uplink's promise by the downlink gained nothing.
- The slow seeds there are mostly those in which 16 to 25% of all bytes die in queues. The timelines that we read had the sources overrunning their own uplinks.
- Real peers spend twice the simulator's share on control. That difference is not traced. In the simulator two fifths of it are reports on flows.
- A trial cannot cross two NATs that change ports. That needs a machine which is not named to carry it, and was not built.

## Two bugs that the changed timing showed

- Mixed seed 39 stalled for good. A segment that a patch had made was lost again, and the store waited for its list of chunks, which nobody was fetching any more. The peer now does without
  such a list after 20 s, as it already did with one that nobody could give. Only that seed tests it.
- The calls of a cast's test were charged to `--up` after they had left, so a source with 16 kbit/s passed its cap by 2.2%. They now wait for their turn. We first blamed the link's queue.
