# Members that lie: naming them, and containing the harm

## The problem

With 2 liars among 40 hosts (4 Mbit/s, 30% loss, 8 MB, three seeds), everyone finished within 1.25x of the clean time,
but two of the four kinds of liar were never named: one that spoils only its recoded mixes, and one that claims
everything and sends nothing. Peers learned to avoid both before they had gathered enough against them.

## Wrong recoded mixes

An honest relay of a liar's mixes looks just like the liar.

| Rule | Liars named | Honest peers named in one run |
|---|---|---|
| Name after three spells of bad data | 0 of 6 | 0 |
| After two | 5 of 6 | 1 to 2, and 24 to 30 when the liars serve noise as complete holders |
| Convict a relay that goes on to hold the segment without retracting it | 6 of 6 | 0 |

The last rule rests on a fact, not a count: a relay that sent a wrong mix has kept a wrong packet, so its own decoding
must fail. It then retracts the segment, in the ordered notes, before it can say that it holds it. A liar can retract
falsely too. It is then doubted for ever longer spells, and named after the fourth.

## Claims that are not kept

A parent that sends nothing may be lying, dead, or unable to hear us. The first rule counted a stall only if a report
had just come, but a liar with nothing to say sends none. Now a stall is followed by a note that changes nothing, and it
counts only if the parent confirms that note and has still sent no packet.

| Stalls to name | Liars named | False names in fleets with no liar |
|---|---|---|
| Three | 0 of 6 | not measured |
| Two | 5 of 6 | 8 in six uneven fleets, and 1 with starved peers |
| Two if it has never sent a packet, else four | the same rule, for these liars | 1 in ten uneven fleets, and 0 with starved peers |

Since it can be wrong, this naming is only reported. Nobody is shunned for it.

Later, thin links showed honest parents with full uplinks sending nothing for a whole stall, about ten times a run. And
a parent that owes only a few packets can lose them all by chance. So a stall counts only with 32 packets owed, and a
parent with one failure gets four times as long before the next.

## The time that pollution costs

After changes elsewhere to rate control and the choice of parents, the same fleet took up to 1.8x its clean time of
28 s. Only about 25 of its 400 failed segments ended in a conviction: the rest had come second hand, or from a liar that
was not yet known. The last peer's seconds, with 2 of 40 hosts serving noise as complete holders, over three seeds:

| | |
|---|---|
| As it was | 42, 35, 46 |
| Take no recoded packets for 30 s after a failure, while data flows anyway | 34, 35, 42 |
| Drop the open pieces to which a convicted peer has added | 34, 33, 41 |
| Both (kept) | 35, 35, 33 |
| Both, but wary for only 10 s, or 4 s | 41, 33, 33 and 34, 33, 47 |
| Both, and trust a relay again as soon as it retracts | the same as both |
| Wary, and ask a peer whose sentence is over only as a last resort | the same as wary alone |

Outliers of 50 s remained, and those were not about spreading at all. A failed segment was fetched again from one
complete holder alone, so one slow parent held up the last segment for 18 s. Each packet's sender is known anyway, so
other complete holders may now help, unless the segment has failed twice. Over four seeds and all four lies, the worst
case is then 1.24x for 2 liars in 40, and 1.40x for 1 in 20 on 1 Mbit/s links with a bundle of only about 20 segments.

## One flipped bit

Any wrong mix from a complete holder dropped the connection for 30 s, then four times as long for each repeat. A source that
flipped one bit in 5,000 packets spoils about one segment in fifteen, so it was soon shut out for hours, even as the only one.

Counting the wrong packets in a segment would tell a flip from noise, but a liar can flip one bit in each segment. What matters
is the share of segments, so a sender earns one for a good blob and pays three for a spoilt one. A stranger starts at zero, which
catches a liar at its first segment as before. It also catches a flaky source that is unlucky at the start, so a shunned peer
now stays connected and is the last resort. Lifting the sentence whenever a peer is starved was not built, since a peer that has
closed the connection cannot know who holds what.

With real processes, three laptops took 8.5 s from such a source, and 7.8 s from a sound one. The tests of 1 liar in 20 and 2
in 40 pass unchanged, as did 40 seeds of the fault suite with liars.

## A sole holder that trickles

With the second rate controller, two liars in forty took 1.65 times the clean run on the test's seed. The median peer was not late. The last one had a segment fail twice, took it from
one holder alone so as to leave no doubt, and that holder gave it about nine packets a second for 14 s. Such a piece now gets help if it would take over a second, and four times as long after each further failure,
so a liar is still cornered in the end. The last peer's time on seeds 1 to 8 went from 25 to 36 s, to 25 to 29 s (simulated; the clean run takes 22 s).

## A sole holder that waits for its turn

Seed 405 of the fault suite never finished. A laptop on a link of three packets a second had two spoilt segments, and each waited 25 s for the other. After 10 s with no packet
the rule of one holder lapsed, so three holders shared every attempt, and the liar among them was never cornered in 40 of them. That patience now grows fourfold with each failure too.
