# A site is as fast as its best way in

Figures are simulated, from the matrix's cases (median / 90th percentile / worst), unless they say otherwise. They were taken
with the rate control of 0.1.0.

## The problem

The gateway was the member that sent fastest, and gave way only after 15 s with nothing at all. So a laptop that lost 70% of
what it received held four sound ones at 4% for 55 s. A camp whose way in and way out were different machines passed nothing on
until it had finished. Three rules covered parts of this: stand-ins, resigning, and waiting for a successor.

## Challenges

A gateway cannot tell a slow link from its own weakness, and no member can tell without trying. Three designs were weighed, and
only the last was built.

| Design | Why, or why not |
|---|---|
| Put each member's loss into its score | It covers one kind of weakness, and not a slow downlink or a holder that only one member reaches |
| Hand the job round, and keep the best | Each handover idles the link while the new gateway finds its rate |
| The runner-up fetches beside the gateway, and takes over if the total rises | The link stays full, and claims keep it to one copy. A stand-in is the same thing with a yardstick of zero |

I expected a challenge to be free, since nothing crosses twice. It is not, because two controllers share one queue.

| Ten seeds | `serve_each_other` | TCP's share, 20 ms queue | `lossy_gateway` (the link needs 27 s) |
|---|---|---|---|
| Before | 1.148 / 1.163 | 0.62 | not run |
| Challenge after 1, 4, 16 patiences | 1.205 / 1.234 | not run | 30.9 / 31.6 / 31.8 |
| After 1, 8, 64, and only with six patiences to go | within its baseline | 0.17 | 29.3 / 30.2 / 31.6 |
| After 1 if a probe shows a weak gateway, then after 16 | 1.155 / 1.172 | 0.59 | 30.2 / 30.5 / 54.9 |
| The same after 1 and 4 (kept; 20 seeds) | 1.147 / 1.161 | not run again | 30.1 / 30.6 / 31.3 |

Beside TCP a challenger probably wins by taking TCP's share, and each win starts the schedule again. I did not trace that. With
a probe first, a sound gateway is left alone for about 50 s. `stand_in` fell from 34 / 42 / 52 s to 12.5 / 12.8 / 13.2.

One seed of `deaf_gateway` took 70 s. The deaf laptop had been beaten and had fallen far behind. It then challenged, and won against
its own low rate. So a member that has lagged cannot win, and the worst of 20 seeds is 39 s.

The audit's metered camp then took 1.6 and 2.0 copies, with real processes on a busy machine. All its members lose 30% and have a
cap each. So every gateway looked weak, and a challenger added a second cap's worth. The gateway is now judged against the
runner-up's own loss, and nobody challenges for more than its cap allows. The same two seeds then took 1.10 and 1.09, on a less
busy machine. The simulator showed the second cap, but not the extra copies, so their exact cause is not known.

A beaten gateway gives up claims that it would be slow to finish. Removing that hardly changed `trickling_gateway`, and I nearly
deleted it. But without it `deaf_gateway` took 35.7 / 50.1 / 111 s.

## The relay box

`relay_box` took 1.13 / 1.67 / 1.99. We had blamed the gateway's bonus. A trace of a slow seed showed that nobody fetched from
the box for 11 s, because all followed the same few pieces from the gateway. Until then its uplink was the default guess. A
probe of four packets at the start made it 1.11 / 1.14 / 1.21. Uplinks beyond eight times the site's rate now count as equal,
since a gateway that had only its probe to show was displaced by a member that had measured more.

## The brief rival

I took `brief_rival` for a gateway that gave way too soon, and made it go on until the new leader delivers. That changed
nothing: 0.139 / 0.093 / 0.057, before and after. The gateway had never stopped. The rival had requested a segment and died, and
the source sent it to nobody. It counted as having fetched by itself before it met its site, though it had fetched nothing.
With that corrected, a list sent to each new member, and a second's wait before displacing a gateway that is feeding the site,
it is 0.139 on all 20 seeds. The rule of going on stayed, because it also covers a leader that has no way in.

## Chains

| Ten seeds | `two_radios` | `ten_camps` |
|---|---|---|
| Appeals, and challenges after a whole patience with nothing | 1.31 / 1.44 / 1.46 | 1.32 / 1.34 / 1.40 |
| The runner-up tries after a third of one, early redirects are repeated, and uplinks are probed | 1.21 / 1.22 / 1.22 | 1.26 / 1.28 / 1.28 |
| With all later changes, to membership too (20 seeds) | 1.21 / 1.25 / 1.42 | 1.21 / 1.23 / 1.30 |

`bench/reach ten-hops --tenth` gave a median of 1.205 and a worst of 1.268 on 20 seeds, and 1.001 times that with the view open.

A trial must wait a second for its rate inside to be measured, or a site that meets a full copy fetches from outside as well.
Making every trial wait cost `thin_uplinks` 1.32 against 1.21, so only a member that was not being fed waits.

## The courier

Another label used to mean another site. Lifting that for all close peers would merge sites on one fast routed network, so the
visitor must also have been heard in a beacon, and be under 10 ms away. It becomes a member, and not just exempt from the cap,
so that the gateway does not fetch what it holds.

## Starlink's copies

On the link bed's `starlink.toml`, up to 1.29 copies crossed a link. I suspected the handovers, but two camps took only 1.09
times the bound. With six, members on a 200 Mbit/s LAN fell behind and started trials. Gateways fetch some segments through other
camps' thin uplinks. Three such slow pieces filled a member's allowance of requests, so it asked for nothing that was whole.

| Four seeds | Time over bound | Worst site's copies |
|---|---|---|
| Before | 1.10, 1.10, 1.20, 1.27 | 1.07, 1.14, 1.17, 1.29 |
| Followed pieces do not count against whole ones, inside a site | 1.09, 1.09, 1.10, 1.10 | 1.07 in all |

The second row also has a longer wait for a labelled newcomer to meet its site, 250 ms for 100. That took `hundred_members` from
1.163 copies to 1.139. A wait of 400 ms gained nothing more.

## Sites that could not form

Behind a NAT that drops broadcasts, 4.5 copies crossed the link for four real laptops. A first contact now passes their private
addresses on, and 1.2 cross. Scanning the subnet would have needed no message, but is rude.

## One label on a whole fleet

The link bed gives every machine a label, and in a flat fleet it is the same one. Since distant namesakes stopped counting as
inside, laptops 40 ms apart took themselves for a site, with the source as its outside. On `origin.toml` that left the scarce source
to one gateway and to the peers with thin uplinks, and took 2.0 to 2.2 times the bound. A label that even a machine beyond 300 ms
has now means nothing until another label is met, and seed 1 takes 1.27. A namesake closer than that shows no shared link. On two
seeds at 16 MB, that took `rough.toml` from 1.48 and 1.57 to 1.34 and 1.54.

## Still open

- One copy does not cross a region's link. With two valleys of five teams, 300 ms from the sources and 60 ms from each other,
  1.93 copies crossed, in 1.97 times the bound. The teams' own links were a fifth used. It looks as if a gateway's one budget for
  all outsiders follows the valley's queue, and so holds back the neighbouring teams too. That needs a budget for each level.
  The valleys' uplinks also dropped two thirds of what the gateways sent to the other valley.
- A member with a second, better link is found only after 16 patiences, and only if it is the runner-up.
- `hundred_members` sits at its limit of 1.15 copies at the 90th percentile.
