# What an idle laptop costs

## The problem

An idle laptop pinged 32 neighbours, and while anyone watched the fleet it reported every second. The target of 50 MB a month is 19 bytes
a second, both ways together, and the smallest datagram has 51. A NAT may forget a port after 30 s, so that pays for three or four connections.
A new version must still arrive within 10 s.

## What to do with the other neighbours

Only the last of these was built. The others were rejected by reasoning.

| Option | Fault |
|---|---|
| Close them | Each update begins with 32 handshakes, and with every head sent again to each |
| Every laptop keeps only first contacts | A thin contact must tell 5,000 of each version. A mesh is needed anyway for when the contacts are off |
| A tree | One death cuts off a branch for over a minute |
| **Let them lie dormant, with their keys, and keep two or three awake** | Dead neighbours go unnoticed, so a newcomer displaces a dormant one |

Behind ordinary NATs a dormant path has closed. But both ends hear of a version at about the same time, and their packets open it again.

Each peer keeps the two neighbours with the lowest salts, which both ends know, so that choices often coincide with no negotiation.
A peer more than five hops from an anchor adds a first contact, which bounds the depth and mends small islands.

## Steps

These are simulated, with 200 laptops at 30% loss and the fleet's view open, on one seed. Lost packets count.

| Step | MB a month, median and worst: no NAT | Ordinary NAT |
|---|---|---|
| A keepalive every 25 s (one hour) | 39, 52 | 28, 100 |
| Every 28 s; 15 s before a lifeline is replaced; one dial only for a dormant connection that stays silent (two hours) | 37, 49 | 25, 44 |

The worst laptops had given up a sound lifeline by chance, and then dialled a dormant neighbour behind NAT every 6 s.

I first let a quiet connection wait for three missed keepalives before any ping. A laptop whose NAT had forgotten it was then deaf for up
to 87 s, and an existing test caught that. It now pings as soon as all its lifelines have missed one.

With 5,000 laptops for an hour, at b52bb69:

| Fleet | Seeds | Median laptop | Worst laptop |
|---|--:|--:|--:|
| Port-changing | 3 | 23 | 29 |
| Ordinary | 3 | 27 | 49 |
| Mixed | 2 | 25 | **52** |
| Ordinary, watched | 1 | 31 | **54** |

The worst is one laptop's 55 minutes scaled to a month, so a single lost lifeline weighs much. No longer run was made at that size.
All of it is IPv4: IPv6 adds 39% to a keepalive. With real processes on a clean link, a laptop in a fleet of twelve used 16 and 21 MB a month in two runs of 25 s.

## The census

On a quiet connection only changes are sent, and the link's keepalives show that a peer lives. The price is that an idle laptop's death shows
after up to two minutes. That could have given a wrong go, since a wiped machine's old and new rows would both count meanwhile. So a new
peer with a known name makes the watcher call a muster.

## The processor

With 1,000 bundles an idle peer's loop took 0.57% of a core, because it described every bundle twice a second. It now keeps that description until
a message or a notice comes, and takes 0.06%. Each figure is of one real process for 30 s, and leaves out the store's threads.
