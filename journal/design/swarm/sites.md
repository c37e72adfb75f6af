# One copy across a site's link

All figures are simulated. *Camps* is `sim/scenarios/sites.toml`: six sites of ten laptops, each behind 20 Mbit/s down and
4 up, with a 600 ms round trip and 25% loss. *Uneven N* is `bench/uneven show N`. A ratio is the last peer's time over the
bound, for seed 1 unless more are given. *Copies* include 5% of headers, and in camps the laptops' own 5% of loss.

[A later page](way-in.md) replaces stand-ins and resigning, and settles some of what is open here.

## Three gateways

The first design elected the best three members by gossip. They fetched disjoint segments by telling each other what they
had claimed. Three early faults:

- Members probed blindly for segments that a gateway was still fetching, and 23 to 35% of camps' packets were useless.
  Limiting probes to pieces with no whole holder and no live claimer made that 0.5%.
- Claimed segments counted as a backlog inside the site, which freed every laptop to fetch from outside: 2.35.
- A fleet with one label and no shared link was taken for a site. A label now counts only if members are closer than
  outsiders.

That left camps at 1.43 with 1.31 copies. The timeline showed three things. The sites' downlinks had a 100 ms queue and
dropped 6%, with three controllers on each. Their uplinks were full and dropped 20 to 70%, since every laptop served
outsiders at a rate that it had found alone. And the sources had 33 neighbours out of 60 laptops, so a gateway might have
none of them, and fetched from other camps over two satellite hops.

## One gateway

Rate control works well with one budget for each bottleneck, so the aim became to make a site look like one peer.

| Step | Camps | Uneven 10 | 11 | 14 | 16 |
|---|---|---|---|---|---|
| Three gateways | 1.43 | | | | |
| One, chosen by its uplink. Other members keep one outside connection (5aff4f2) | 1.28 | 2.25 | 1.41 | 1.52 | 1.29 |
| Only it serves outsiders, and only it probes (ba7ff38) | | 1.76 | 1.31 | 1.43 | 1.21 |

The second step also took uneven 16 from 59% of useless packets to 1.3%. In a site of 85, most members are not the
gateway's neighbours, so they never saw its claims and took every slow segment for a stuck one. Passing claims on was not
built, since nobody but the gateway needs to know.

The score was first the rate of receiving. That is the same for all when the shared link is the limit, so it cannot tell a
relay box from a laptop. The rate of sending inside the site can.

Three faults came with one gateway:

- With 100 members the gateway changed about every two seconds: 1.48 and 1.27 copies at 32 MB. A member that had just
  become a candidate knew the gateway only from old gossip, and took it for dead. Now it must have watched it directly
  for 1.5 s (7103db2): 1.29 and 1.18.
- A gateway insisted on its contacts once, often while a referral was still on its way, and so lost them. Camps was 1.45,
  1.34 and 1.30 over three seeds. With repeated insisting it was 1.19 to 1.25.
- At 5,000 peers, site links were 55 to 60% used, against over 90% with sites of ten. The first members to arrive are in
  everyone's address lists and also tend to win the election, so gateways had all 64 places filled by their own site. They
  now drop idle members beyond 28.

Ending a former gateway's orders that had brought nothing yet was tried in the same commit as the repeated insisting, and
removed in the next. It seemed to gain 3% on camps and to lose more on sites with thin laptops, both within the noise.

## When one copy is too few

Peers that are close together may share no link, and may have uplinks a tenth of their downlinks. A member cannot tell
from its own queues whether its mates' uplinks or its own downlink is the limit: uneven 43 never finished, and one peer in
uneven 30 got almost nothing for 50 s. So a member that falls behind tries outsiders, and goes on only if it gets 1.4 times
as much (79c1ec6). Uneven 30 became 1.19, and uneven 43, cut to 120 MB, 1.09.

That had a second stable state. The test was seven laptops and a relay box behind an 11 Mbit/s link, with laptop uplinks of
2.5 Mbit/s, over six seeds:

| A member on trial fetches | Ratios |
|---|---|
| anything (fbe32c0) | 1.08, 1.16, 1.89, 1.09, 1.09, 1.97 |
| only what a member already holds (02d8bcf) | 1.08, 1.09, 1.25, 1.09, 1.08, 1.11 |

I first guessed that the relay box was losing the election. A trace showed that it had won. Laptops on trial took new
segments, which then had to leave through their thin uplinks. That put everyone behind, which started more trials, and the
gateway was left a fifth of the link. A trial that can only copy ends by itself when the gateway slows.

## Who is inside

With 0.5 Mbit/s uplinks, a laptop's queue hid how close its mates were, and a site split into several with a gateway each.
A neighbour that is thought to be outside gets no news, so its round trip was never measured again. Measuring again did not
help alone, since the queue stayed. Taking another member's word for it did.

## Labels on peers that share no link

300 peers, each behind 10 Mbit/s with 30% loss and 100 ms from every other, fetched 32 MB from three sources. One seed each:

| | Flat | Unlabelled | Sites of 20 | Of 100 | Of 20 to 200 |
|---|---|---|---|---|---|
| Another member's word is enough | 1.23 | 1.24 | 1.58 to 1.61 | 1.56 to 1.70 | 1.55 to 1.57 |
| It counts once this peer has itself measured a member as close (53e51ef) | | | 1.23 | 1.24 | |
| The same, at 3614a55 | | 1.24 | 1.26 | 1.23 | 1.24 |

The median was the same throughout. A peer whose only round trip to an outsider is over 300 ms takes its mates for a site,
and its lists then bound them for good. Fleets of up to 160 did not show it, probably because a contact with room keeps a
newcomer and is measured again, where a full one refers it on. My first test, of 60 peers, passed without the fix, so the
test now gives one member a distant outsider. At 128 MB labels cost 1.169 against 1.160, and with 1,200 peers in sites of 20 to
600, at 16 MB, 1.379 and 1.385 against 1.373.

## A trial that catches up

Four close peers with 0.5 Mbit/s up and 5 down (*thin*) took 1.31 to 1.63. We had put that down to starting as a site. A
trace showed another cause. A trial that caught up was never judged. The member stopped, fell behind within a second or two,
and began a trial whose yardstick was the rate that the last one had raised. *Relay* is seven laptops with the same uplinks
and a relay box, behind a real 4 Mbit/s link. Of these, only the last was committed:

| Eight seeds | Thin | Relay |
|---|---|---|
| As it was | 1.31 to 1.63 | 1.09 to 1.37 |
| Judge every trial, and go on for good if it helped | 1.15 to 1.25 | 1.09 to 2.68 |
| Go on for good only after falling behind again | 1.16 to 1.25 | 1.09 to 1.37 |
| The same, but stop after four patiences, then eight (eafed18) | 1.18 to 1.26 | 1.09 to 1.37 |

Going on for good is a trap: a yardstick from the first seconds is always beaten, so the member halves the gateway's rate
for the rest of the download. Stopping now and then costs thin about 2%.

| Sixty seeds: mean, worst, and how many over 1.35 | Thin | Relay | Relay's copies: mean, worst |
|---|---|---|---|
| As it was | 1.41, 1.63, 48 | 1.23, 2.35, 12 | 1.15, 2.17 |
| Behind again within two patiences | 1.22, 1.41, 1 | 1.26, 1.86, 13 | 1.20, 1.78 |
| Within one (3614a55) | 1.22, 1.41, 1 | 1.23, 1.76, 12 | 1.18, 1.68 |

Camps and 15 uneven fleets, over three seeds each, were no slower with eafed18. Uneven 11 went from 1.29-1.44 to 1.20-1.33,
and its worst site's copies from 3.5-5.7 to 5.7-6.6.

Two ideas gained nothing. Making members step forward sooner the longer they have waited moved a site of twenty thin peers
either way. Asking for a gain of 2 or 3, not 1.4, took a shared radio channel from 3.70 copies only to 3.66 and 3.58.

## The last segment

In some slow runs of relay, only one copy crossed the link. Everyone stood at 99% for 14 s while a laptop passed the last
segment through its uplink, and the gateway did not count as behind, since that takes over two segments. A gateway with nothing
left to start now needs only one (97b7d45). Three seeds of 24 went from 1.24, 1.26 and 1.63 to at most 1.13, and the rest stayed.

## Peers on their own among sites

Uneven 303 took 1.7 to 3.3, and one site took over three copies. We read that as a gateway's fault, which was wrong: the
site was `field`, seven distant peers that share no link. `site_copies_max` counts such a site too. They came last, at 106 to
204 s where their links need 46. The three real camps took 1.1 to 1.4 copies, the last with 20% of loss on its laptops' links.

A trace of their parents showed two causes:

- The camps' 79 members reached the sources first, so the seven were referred on, and filled their places with members.
  A gateway insists on its contacts, but a peer on its own went back only by chance. The first did after about 45 s.
- A member told each new outside neighbour all that it held, since that news left before the poll that marks a neighbour
  as redirected. So each of the seven had 12 to 20 parents behind uplinks of 1 to 3.5 Mbit/s, most giving under 20 kB/s.
  Every flow showed a queue, which the peer took for its own, so it recruited nobody better.

| | Seed 303 | Seed 1 | Seeds 2 to 5 |
|---|---|---|---|
| As it was (6af3142) | 1.77 | 3.28 | 1.70, 1.70, 1.94, 2.77 |
| No news for a new outsider | 2.16 | 2.28 | |
| A peer on its own that follows a redirect insists on its contacts | 1.28 | 1.51 | |
| Both, which was committed | 1.23 | 1.52 | 1.34, 1.43, 1.35, 1.23 |

Those runs had `--timeline --period 5`, which changes the draws. Without it, seeds 303 and 1 to 5 went from 2.01, 2.96, 1.70,
1.84, 1.82 and 1.82 to 1.50, 1.43, 1.35, 1.48, 1.25 and 1.18.

I expected the first to be enough, but it leaves the seven with only the gateways' thin uplinks. With the second alone they
took 74 and 80 s, and with both 65 to 67 s in all six runs. The last peers are now the camp of two that sets the bound, at
76 to 95 s. It took 72 to 83 s before, with less competition for the sources. Counting a site's members as one parent was not built: it
needs proof that they share a link, and a site that has finished gives none.

| Fleets that nothing was tuned on | Before | After |
|---|---|---|
| 16 uneven fleets with sites, from 401 to 440, three seeds each: mean, worst | 1.190, 1.58 | 1.177, 1.36 |
| Their worst camp's copies: mean | 1.82 | 1.76 |
| The link bed's `camps.toml`, three seeds | 1.19 to 1.25 | 1.20 to 1.21 |
| The same without labels | 1.22 | 1.19 to 1.21 |
| 15 camps of 30 and 150 peers on their own, 12 MB, ten seeds: mean of the last peer, and of the median | 13.4 s, 10.8 s | 14.1 s, 10.8 s |

The last row is a cost, and I did not find its cause. Either change alone gave 13.7 to 13.8 s, and seeds differ by over 2 s.
Fleets without sites send the same bytes as before.

## What it cost at full size

`fleet-sites.toml` (5,256 peers in 50 sites) took 1.22 with 1.14 copies at 6af3142. After the change above (ad3b9d7) it took
1.33 and 1.37 in two seeds, with 1.15 and 1.17 copies. On 32 uneven fleets that change was about even: 301 went from 1.35 to
1.50 and 304 from 1.26 to 1.41, while 303 went from 2.01 to 1.50, and 302 and 107 got better.

We guessed that members insist on their contacts before their site has formed, and so crowd the sources. That was wrong:
in the traced runs of this fleet, no peer ever took that path. Nor did a smaller fleet show any cost.

| | Both halves of ad3b9d7 off | Both on |
|---|---|---|
| 10 sites, 58 MB, seven seeds: mean of the last peer | 1.328 | 1.335 |
| Full size, seed 2: the median peer | 1.191 | 1.187 |
| Its slowest three sites | 1.22, 1.21, 1.21 | 1.37, 1.26, 1.23 |

So one site set the figure. My second guess was a member's trial, which does cost a site about 2 s, and explains the 1.26.
But the slowest site had no trial. It had no gateway from 17.7 to 23.8 s. Its gateway had given way to a member that
tied with it for a moment and never took over. The code at fault is older than ad3b9d7, which seems only to have changed the
draws. I did not trace the run of 1.33.

Traces of sites of 160 equal members showed two faults:

- A member with few children overrates its uplink by enough to match the gateway's bonus. When its score falls, it drops off
  its own list, so nobody hears of the fall. Its old score stays in the others' lists for 6 s.
- A gateway with 28 busy members dropped each new candidate at once, since a new neighbour counted as idle. Candidates then
  took the gateway for dead, and it could not watch them.

| Two sites of 160, 70 MB, 14 seeds | Mean, worst | Candidates not connected to the gateway |
|---|---|---|
| As it was | 1.282, 1.37 | 19% |
| A gateway keeps a new member for 3 s | 1.282, 1.38 | 6% |
| For 0.5 s | 1.275, 1.35 | 1% |
| And it gives way only to a member that goes on standing (seven seeds) | 1.349, 1.41 | |
| The same, once it has had the job for 1.5 s, which was committed | 1.273, 1.35 | |

At the start, dozens in a site take the job for a moment. The fourth row kept each of them for longer. These fleets seldom
lose their gateway, so they show only that the change costs nothing. The evidence for the gain is the trace and a test.
The last row also has a change to rate control (fb72dbc).

| Mean, worst | Before (fb72dbc) | After |
|---|---|---|
| Full size, seed 2 | 1.37, with 1.17 copies (f207295) | 1.27, with 1.19 copies |
| Uneven 301 to 312 | 1.236, 1.47 | 1.223, 1.45 |
| Uneven 303, seeds 1 to 12 | 1.372, 1.61 | 1.375, 1.60 |
| 19 uneven fleets with sites, from 501 to 529, that nothing was tuned on | 1.351, 1.82 | 1.337, 1.81 |
| The link bed's `camps.toml`, three seeds | 1.205, 1.22 | 1.205, 1.22 |
| Relay, 60 seeds | 1.249, 1.98 | 1.246, 2.08 |
| Thin, 30 seeds | 1.220, 1.35 | 1.216, 1.35 |

Any change to the draws would probably have moved the first row, so one run of it proves little. Its median stayed
at 1.19. Its slowest sites were not traced, and its worst site's copies are still over the target of 1.15.

## The fleets of the published table

| Row | Fleet |
|---|---|
| The gateway killed | The test `Sites.AnotherMemberTakesOverEachTimeTheGatewayDies` in `tests/sim/sites_test.cpp` |
| 40% killed | `sites.toml`, with kills at 10 and 25 s |
| Radio | 10 MB. Eight laptops of 50 Mbit/s, with `medium_mbit = 10` |
| Relay | 10 MB. A link of 2 Mbit/s up and 4 down, with 25% loss. Seven laptops of 0.5 up and 10 down, and one box of 100 |
| Four or twenty thin | 30 MB. The four have 0.5 Mbit/s up and the twenty have 1. All have 5 down |

The last three each have two sources of 50 Mbit/s.

## Still open

- Old scores still fill about a sixth of the runners-up's places in a large site. If the gateway dies then, the site can wait 6 s.
- In sites of 160, one in five to one in fourteen has a member start a trial, which slows the gateway and costs about 2 s.
- Uneven 303 is over 1.35 in up to four seeds of six. In one, both laptops of the camp of two fetch from outside for much of the
  second half, which looks like a trial that should have ended.
- A peer whose parents are all behind other sites' full uplinks still takes their queues for its own. Members of a site that
  has finished can put it there.
- In relay, one seed in five takes 1.35 to 1.76. A member that has never sent scores 150 kB/s, so a laptop that has sent more
  can hold the job for seconds beside an idle relay box.
- On a shared radio channel a trial succeeds by taking airtime from the others, so two to six copies cross the link.
- Twenty close peers with 1 Mbit/s up and no shared link take about 1.6. Some trials bring nothing, and the pause after is long.
- Uneven 10 stays near 1.8. Its bound leaves out the 25 to 30% that the sites lose of what the one thin source sends, so
  no design can beat 1.33 there.
- Uneven 14 varies from 1.36 to 1.51 between commits, and of eight seeds that nothing was tuned on, three took 1.36 to 1.55.

## One label on distant machines

The limit for a labelled member was a third of the round trip to the closest outsider, and that began at an hour. So in a fleet
cloned from one image everyone was inside, and a peer with `--down 2mbit --exempt-site` took 20 Mbit/s from a machine 60 to
600 ms away. Starting from no outsider was not enough: with one at 900 ms, a machine 200 ms away still lifted the cap. The limit is
now 50 ms until an outsider is known, and never over 150 ms. A member's word counts only up to 300 ms.

A machine 100 ms away with the same label still counts as a member if all outsiders are beyond 300 ms. Round trips cannot
tell it from a slow radio mesh behind a satellite link, which must form a site.

The simulator's flat fleets have one label, so until now they had only ever used the near side. Medians of `last_over_bound`
on 10 seeds hardly moved: 1.193 to 1.194 for flat with 29 peers, and 1.355 to 1.364 for orbit with 13, both at 32 MB. The chain and
the sites were unchanged.

## A bundle that cannot be had

After 15 s with no gain in any bundle, a gateway ignored its members' claims on every bundle for a minute. One bundle that nobody
held, or an outage, kept that on. Keeping the time for each bundle would not have been enough, as the outage shows.
Getting nothing says nothing against the members unless they claim something. So the time now runs for each version, and only
while a member holds or claims a segment that is missing.

I could not show the gain in a whole simulated camp, and tried twice. With a relay box among thin laptops, 10 seeds gave 1.06 to 2.14
copies without such a bundle and 1.06 to 2.04 with one: who wins the election swamps everything else. With the next bundle already on one
member, about half of it crossed the link either way, probably because the gateway starts a trial while its measured rate is still zero. Both are worth fixing for
their own sake. The test therefore scripts one gateway's two neighbours.

Resigning and standing in still go by gains in all bundles together.

## Candidates' addresses

Redirects followed membership's rule for scopes, and lists did not. A member that one machine knew as 127.0.0.1 was dialled at
127.0.0.1 by another. Dropping such a candidate would leave members disagreeing about the gateway, so it stays in the list with its
address blanked, by the sender and again by the receiver.

## An outsider with two parents in one site

The matrix's `sites/outsider` failed on 7 seeds of 300, so on about two sets of 20 in five. Three of them were traced. In two, the outsider was
still waiting for the index's top page from the first member that it had met when it asked the gateway too. In the third it kept
fetching segments from that member beside the gateway, as an appeal allows for ten seconds once a dial has been slow.

An outsider now leaves a member that has redirected it in the last three seconds, as soon as it requests the same version of that member's
gateway. A member that has finished is exempt, and so is one whose gateway has been silent for a second. Without the second exemption a dead
gateway kept its successor out, and the median of `hops/gateway_dies` rose from 1.3 to 2.3 s. The case then passed on all 300 seeds. A longer wait before an appeal was not tried: it would
leave the first two seeds as they were, and delay every site behind a NAT.

## A lost request for news

On seed 8 of `sites/two_radios` a member challenged a gateway that had no way in, and then waited 12 s to hear what the source held: 1.76.
Its request for news went unanswered, and it repeated that only every four seconds. For the first four seconds after it has asked again, a
starved peer now reminds a neighbour that has told it of no segment every second. The worst of 20 seeds became 1.32.
