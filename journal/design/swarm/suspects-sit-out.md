# Those who spoilt a segment sit out until it is explained

**The problem.** With one liar among twenty, the fleet may take half as long again. `Pollution.ByOneMemberInTwenty` had no margin: about one seed in four failed, and
each change of timing drew a new one. A trace of the last peers showed why. A spoilt segment was fetched again from whoever held it whole, the liar included, and
was spoilt two or three times more. A liar is found out only once the segment is right.

**The rule.** A spoilt segment is asked of holders that had no part in it, if there is one with room. Relays that had a part get no new work until it is explained,
for as long as other data comes.

Simulated: three sources and 17 peers at 1 Mbit/s, 3 MB, and one sender of wrong mixes. The limit is about 66 s. Figures are the last peer's mean and worst time.

| Option | Seeds 1 to 16 | Seeds 17 to 46, not tuned on |
|---|---|---|
| Before (seeds 1 to 12) | 60.2, 75.3 | |
| Other holders for the spoilt segment | 56.3, 66.6 | 57.9, 63.9 |
| **And no new work for suspect relays** | 55.1, 64.4 | 56.1, 61.4 |
| The first, and asking for that segment even from a parent that has enough work | 55.9, 63.2 | |
| All three | 55.9, 63.4 | |

The wrong guess was that the segment waited mainly for a parent with room for another request. It waits behind that parent's earlier requests, and putting it first needs a change of the
report. That was not tried. On one of the 30 fresh seeds, with either rule, those who were named were not exactly the liar. I did not trace that, or run it on the earlier code.
