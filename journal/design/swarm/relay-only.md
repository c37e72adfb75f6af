# A relay that stores nothing

**Problem.** A box with a 16 MB disk, which was the only way to a laptop, passed on nothing of a 60 MB bundle. It also
showed as unfinished for ever, so the fleet never got a go. Figures are simulated unless they say otherwise.

## Options

Only the last was built. The others fell to reasoning about how children choose.

| Option | Why not |
|---|---|
| Forward datagrams | Losses multiply. Over three hops of 30%, a third arrives |
| Offer all that upstream holds, and fetch on request | A child keeps requests open for its own round trip, which is 2 ms where the relay's is 600. Children also choose at random among equally rare segments, so each would pull a copy of its own. Two relays would offer each other what neither can get |
| Slide a window over what neighbours do not hold | In an update a laptop lacks nearly every segment, and needs only the patch |
| Neighbours say what they need, and a relay asks the next relay for its own window | The relay would have to choose before it knows what can be had. Behind a peer that is itself fetching in random order, that is store and forward |
| **Neighbours say what they need, relays pass all of that on, and each fetches only what is on offer** | |

With the last, every offer stays true, and so the rest of the peer needed no new rule. A `Depot` answers the store's
requests from memory. Ordering a segment is the store's "lost, fetch it again", and forgetting one is "lost, do not". So
recoding, rates, gateways and casts all work on a relay as they are.

A need carries a count that falls at each relay. Without it, three relays in a ring would keep a departed laptop's needs
alive, and never go idle. In the verdict and on disk a relay is a machine whose `--only` matches no possible name. So it
saves its heads as those do, and a restarted relay cannot vouch for an old version.

## What it costs

One seed each, 64 MB. The relays had 24 MB of memory in the line, and 32 in the camp.

| Last peer / bound | Boxes that install | Relays |
|---|--:|--:|
| `relays.toml`: three in a line, 30% lost on each hop | 1.12 | 1.13 |
| `relay-camp.toml`: six laptops on a channel behind a satellite link | 1.25 | 1.19 |
| The line, with an update of 5% (seconds) | 3.4 | 5.0 |

Relays are already running when the clock starts, which flatters the first two rows by a second or two. The update pays
for the index going down the line, and the needs coming back, before any data moves.

Through the real binary, 1.4 GB went to two laptops that could not reach each other in 15 to 18 s, on a busy machine.

## Wrong guesses

- **96 MB of segments would fit.** The peak was 254 MB, since decoders and uploads hold more. With 64 it is 194 to 220.
- **Looking at the uploads every 20 ms shows which segments were served.** On a fast link one lasts less. Such segments
  then held their memory for 30 s, and one real run in three took 187 s. Now a segment that nobody needs may always go.
- The first 300 fault seeds behind relays gave 20 failures of two kinds. A relay asked for the index of a withdrawal, which
  nobody serves, and accused honest peers. And a laptop waited for a patch until it should see segments on offer, while the
  relay waited to hear that segments were needed. After both fixes, 1,000 seeds pass.
