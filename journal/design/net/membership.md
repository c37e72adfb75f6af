# Forming the neighbour graph

## The problem

Thousands of peers start against one to three contacts, or trickle in over hours. Either way each needs about 32
neighbours in a graph with no narrow waist. Hop counts hide a waist, so the measure here is the *walk*: the second
eigenvalue of a random walk on the graph. A random graph of degree 32 has about 0.35, and a chain of clusters has nearly 1.
All figures are from `bench-membership` (simulated, 40 Mbit/s, 100 ms, 30% loss each way), seed 1.

## Room for newcomers

If everyone dials for 32 and accepts up to 48, each late newcomer uses 32 places and brings 16, so the places run out.
That was seen on paper, and is why peers above 36 offer to part. The other end agrees only if it is above 32 too, so no
stale count of anyone's neighbours is needed and nobody has to dial again. HyParView's way, where a full peer evicts for
every newcomer, was not built: a contact would evict thousands of times in its first second.

## What a contact tells a newcomer

The first version (c359439) gave 16 addresses from the contact's neighbours and those that it had referred in the last
30 s. Crowds came out fair. Peers that came one by one did not, which no hop count showed: all had 3 or 4.

| Walk at 30 s | 500 at once | 300, one every 3 s | 1,000, one every 1 s | 1,000, one every 0.3 s |
|---|---|---|---|---|
| first version | 0.64 | 0.83 | | 0.93 |
| only 3 addresses for a lone newcomer | | 0.51 | | 0.91 |
| and guests of the last 30 minutes, always | | 0.51 | | 0.60 |
| those only when recent guests are many | | 0.51 | 0.81 | 0.63 |
| and callers that the contact kept count as guests (190cb22) | 0.45 | 0.49 | 0.46 | 0.42 |

- Few addresses make a lone newcomer find the rest two or three hops away.
- A stream of newcomers that hear only of each other forms a chain, so the sample must reach back.
- Reaching back always was wrong: with half the fleet behind NATs, 29% of late newcomers' dials went to those.
- A contact that parts from neighbours is seldom full, so it referred few and had few guests. Lowering the threshold for
  "many" changed nothing; recording everyone who came to it as a contact did.

5,000 at once still gives 0.65. The likely cause is that the first hundred arrivals fill up with each other before the
rest are known. Every peer is within 4 hops of a contact, so this was left. Steady turnover would mix it away, at the cost
of a fleet that is never quiet, and was not built.

## NATs

A peer behind a NAT should stop being gossiped, but a reachable newcomer must be gossiped before anyone knows that it is
reachable. A time limit would hide every peer that joins a quiet fleet, so the limit is a number of mentions.

17% of late newcomers' dials still went to peers behind NATs. The first guess was unspent mentions; cutting them from 12
to 3 left it at 18%. The cause was accidental hole punching: a dial gets through a NAT if its target has just dialled the
caller, and the caller then vouched for the target for good. The `invited` message corrects that, and the test holds it under
10%. The same luck flatters runs where most peers are behind NATs, because that model's mappings never expire.

## Sites

With 800 peers, 600 of them in one site, some peers ended with 4 neighbours outside and others with 16 inside. Three causes:

- The *far* list held guests from the asker's own site.
- 600 peers that each want 11 neighbours outside ask for 33 places at each of the other 200. A peer now settles for 4 after
  eight refusals, and a labelled peer refuses outsiders beyond 36.
- Peers that were full took callers from their site only up to their own share of 21, so the site's last members found no
  room. They now take 27.

## News waited for a whole transfer

With 60 laptops at a publisher on 64 kbit/s, one or two never heard of a new bundle, on 7 seeds of 12. We first guessed that
their search was too short, and then that they had been sent only to each other. Neither change helped, and both are gone.
A trace showed them connected to the publisher. Its greeting had room for one head, and news waited for an allowance that
stayed in debt. Now one message of news goes every 1.5 s whatever the allowance, and all 12 seeds pass.
