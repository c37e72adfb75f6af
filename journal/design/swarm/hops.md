# Each link carries one copy

Ratios are the last peer's time over the bound. They are simulated, unless they say otherwise. *Mesh* and *regions* are the link bed's
scenarios, and *nested N* is `bench/uneven --nested show N`. Most rows are one to six seeds, and changes were measured in batches, so the
table below does not say what each gains alone.

## The problem

A site knew only inside and outside. In a chain of five lossy hops every gateway fetched from headquarters, and mesh took 1.76. In regions
each team fetched for itself, which took 2.89. Nested 1 to 8 had a median of 2.2, and two did not finish.

## Designs

Only the last was built.

| Design | Why, or why not |
|---|---|
| A second level of sites, with its own election | It stops at two levels, and a region without a box has nobody to elect |
| Fetch each segment from the nearest peer that holds or claims it | The last hop still asks the source for new segments, and four fifths of those packets die on the way |
| Try the direct way now and then, and keep what is faster | Trials of seconds by every gateway would cost more than the margin, and a swarm that wastes a link is stable |
| Each peer tells its round trip to the source. Three round trips show who is on the way | It has no depth, the order cannot form a cycle, and flat fleets seldom meet it |

[The rules](../../../docs/internals/formats/hops.md) lie beside the election and do not replace it. Members of one LAN are equally far from the source, so
something must still choose among them.

| Step | Mesh | Regions | Nested |
|---|---|---|---|
| Nothing from beyond a relay | 1.26 to 1.65 | 1.32 to 1.50 | |
| A box that loses nothing becomes gateway. Nothing from beside a relay with room | 1.15 to 2.23, one unfinished | 1.37 to 1.74 | |
| Siblings count apart. Delays are lowered by sums. Loss counts only within 25 ms. Unanswered asks are repeated | 1.15 to 1.30 | 1.22 to 1.35 | 1 to 16: median 1.64, worst 3.16 |
| Gateways ask for nearer peers. Unlabelled sites are tighter. First contacts are dialled often for longer | 1.13 to 1.17 | 1.24 | Six bad ones: from 1.49-3.16 to 1.16-1.46 |
| Few dials for a gateway with a relay. Nothing from behind another's relay | 1.14 to 1.36 | 1.17 to 1.30 | 101 to 120, fresh: median 1.30, worst 2.06 |
| Sixteen of a relay's pieces are followed, not three. A wired box gets a rematch | 1.13 to 1.24, median 1.16 | 1.20, 1.29 | |

On the link bed, on a machine with four times as much work as cores, mesh took 1.23 to 1.39 and regions 1.38 and 1.42. Three meshes at once on
five such cores took over 4. That was probably because strained boxes serve only one child, but it was not traced.

## Wrong guesses

- **Least round trips are exact.** A peer that joins 0.3 s late measures through full queues, by 50 to 400 ms where a hop is 16. It then took
  the hop behind it for a relay. A sum by way of a neighbour bounds the error. But a sum may not stand in for a missing measurement,
  since in a flat fleet that would make some neighbour everyone's relay. So a source names itself in its greeting.
- **Loss can be used everywhere.** Drops at the start made another region's box a relay for the hills.
- **Small fleets need no search.** With 70 peers, a team that had not met its box took half of the region's link. Nested 4 went from 1.49 to 1.19.
- **The box wins the election.** A probe measures the thinner of two links, so a box and its laptops tie. Only its loss sets it apart.
- **A gateway's death costs 1.5 s.** A cast's takeover missed 3 s on 4 to 8 seeds of 12. Scores that had fallen came back from others' lists, and
  pushed out the member that was watching. They are now remembered. That was traced and confirmed on one seed.
- **A peer that is passed over needs no news.** One that had first measured through a queue could then never correct its place, and its siblings
  fetched nothing from it. The worst of 60 seeds of `hops/no_box` went from 1.55 to 1.11.
- **A proof of being wired is final.** Under a cast, a laptop sometimes got one by luck, and the box then never tried. A longer proof now overturns it.
  With laptops that lose nothing, 2 seeds of 16 took over 2.2 before. The worst of 32 now takes 1.71, and the median 1.22.

A relay behind a thin link of its own is passed too seldom. Passing it whenever it has a backlog took nested 105 and 111 from 1.86 and 1.87
to 1.48 and 1.62, but the coast's link then carried 1.9 copies in one of two runs. Passing it only on a measurement gained little. Neither was kept.

## A box that dies

`kestrel-matrix hops/`, 40 seeds. Those behind it lose 1.6 s at the median and 2.3 s at worst, or 2.7 s if a mate takes over.

## Still open

- **Branches without a machine.** Most nested fleets over 1.6 have one. Losses there multiply, in both directions, and the bound does not allow for all of that.
- **250 teams.** `fleet-regions.toml` has not been run in full. With two laptops a team, handshakes filled the regions' uplinks for 12 to over 24 s,
  and boxes found no place at the sources. After the fifth step above, five of its regions still lost 20 s or more at the start, of a bound of about 80 s.
  One, with 1 Mbit/s up, had 14% after 72 s, while other regions fetched from its teams. The rule against that came later, and was not measured there.
- **A source with few children** takes an overflow at a child's link for its own, and was seen to send 2 to 5 Mbit/s of 200.
- **The first handshake** over six lossy hops took up to 112 s (nested 106).

## On fresh seeds, and on the bed

`bench/uneven --nested rank 1001-1100` gives a median of 1.26 and a 90th percentile of 1.83. Seeds 1086 and 1089 had not finished at about
four times their bound, and 1088 took 3.13. None of those has been traced. On an idle bed, `mesh` took 1.15 to 1.20 and `regions`
1.30 to 1.39. Run alternately with those, 07fa88a had delivered 80 to 87% at 1.57 times the bound.

For libtorrent we tried nine or ten settings on 16 MB. One gateway for each site was the worst, with about half delivered after 100 s against
nine tenths. Reopening connections every 20 s helped most on `mesh`, and nothing helped on `regions`. At full size they took 4.77 and 8.55.
