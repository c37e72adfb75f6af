# A site uses as many gateways as its links call for

Figures are the last peer's time over the bound, simulated, on one to three seeds. *Wide* is the link bed's scenario cut down to eight teams of six,
with radios of 6 Mbit/s that lose 30%, no site links and 20 MB.

## The problem

A gateway passes on all that it fetches twice: to its site, and to other sites in return. Where each laptop's radio is the limit it cannot, and
the link bed's `wide` took 1.79. Members fell behind, and made up for it late, with second copies from outside.

## Who should do what

| Forced on every site | Wide |
|---|---|
| As it was | 1.64 |
| One gateway, but every member serves outsiders | 1.60 |
| The three candidates fetch and serve | 1.32 |
| All members do, each fetching what no mate has claimed | 1.24 |
| No sites at all | 1.28 |

Claims are told only to neighbours, so in a large site "all members" would bring many copies. The candidates know each other, so their list grows to six.

## When

Several gateways on a thin link cost much, so most of the work went into the trigger. Three fleets guard it. *Thin up* has a site link of 7 Mbit/s down and 2 up.
*Slots* has one of 2.5 and 1 in slots of 40 ms, with radios of 10. *Dish* has 4.5 and 1, a round trip of 570 ms, and strong sources.

| The gateway asks for help when | Wide | Thin up | Slots | Dish |
|---|---|---|---|---|
| Never | 1.64 | 1.92 | 1.34 | 1.62 |
| Batches come from outside as fast as its own reach members, until the link proves thin | 1.23 | 2.20 | 1.61 | |
| Batches pass as fast both ways, and throughput has peaked at half of that | 1.28 | 2.31 | 1.56 | |
| The same with averages for peaks | 1.48 | 1.99 | 1.34 | |
| It really fetches and really serves at 0.3 of its uplink each, and 0.75 together | 1.42 | 2.07 | 1.32 | 1.62 |
| The two come to 0.55 | | 2.12 | | 2.13 |
| The same, but deputies only fetch | 1.34 | 1.72 | | 1.53 |
| **The same, and they serve too once the gateway has served at 0.4** | 1.28 | 1.88 | | 1.41 |

Two guesses were wrong.

- **The spacing of a batch shows the shared link.** A slotted link lets a batch go at once, so it shows the laptop's radio. On a busy radio it often shows exactly half the rate.
- **The harm on thin links comes from several fetching.** It came from several serving, each with its own controller on the thin uplink. Fetching together gained even behind a dish,
  where that is nearly as fast as a radio.

Asking for both directions also failed because a gateway that outsiders do not happen to use never serves, and yet feeds its team at only 0.57 of its uplink.

That trigger also fired on one shared channel, where a gateway that fetches at first takes most of the air. Copies across the link went from 1.2 to 1.9.
So what it fetches now counts only as far as its members have really received as much. A gateway that gets four times what it can send asks for no help either:
its members need copies of their own, and `sites/thin_uplinks` had outliers of 1.6.

The matrix's `sites/wide` takes 1.26, and the same fleet took 1.65 before.

The whole of `wide` takes 1.33 on a fresh seed, and its median peer 1.22. With real processes, the small one went from 1.73 to 1.45 in one pair of runs, and its median peer from 1.62 to 1.26.
The last site's lag was not traced. Three sites of thirty, with 12 MB, took 1.40 with an earlier trigger, and larger sites were not run.

## A box that knows its cable

A box had to prove that it is wired by losing nothing, and a laptop could get the job first. The system now says so: a real Ethernet port has a carrier, and no Wi-Fi is up.
Its word counts only while next to nothing is lost, and not against a caster that is wired too.

| Simulated | Without | With |
|---|---|---|
| The 14 crowds with a box and no correction from 9001 to 9110, but for 9025: geometric mean, and worst | 1.30, 2.31 | 1.22, 1.49 |
| `blackout`, two seeds | 1.90 | 1.75 |

Most of the first row's gain is one seed. The link bed's hosts have only a tunnel, so it cannot show this, and no real port was tried.

**A thin member gets no bonus for a cable.** In `sites/relay_box`, two runs of 60 took 1.6 and 2.0 times the bound. A laptop with 0.5 Mbit/s was the first to prove that it lost nothing, and that
outweighed the box's twentyfold uplink for 7 s. Under 1 Mbit/s the bonus no longer counts, and the worst run takes 1.37. I first suspected the deputies, the later challenge and a false
narrowing of the path. Switching each off left the worst run as slow.

That made gateways change more often where all members are thin, and two runs in 40 of `sites/thin_uplinks` passed its limit. A former gateway judged its trial against the rate that it
still had from outside, saw no gain, and paused for 10 s. It now judges against what its site gives it, and the worst of 60 runs takes 1.35.
