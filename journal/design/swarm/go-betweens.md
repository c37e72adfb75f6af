# A machine between two that cannot meet

**Problem.** About one mixed seed in 200 ended with a laptop that knew a version's holder and could not connect to it. Only machines that did not take that version could reach both.

| Option | For | Against |
|---|---|---|
| First contacts fetch every trial and bundle | No new message | It takes their disks, and overrules `only` |
| A tunnel for datagrams through a contact | The catalogue needs to know nothing | Losses multiply, packets narrow, and the machine between has no say by its caps, hours or allowance |
| **That machine relays the version, as `--relay-only` does** | Recoding, caps and gateways work as they are | "I am a relay" had to become a note about one version |

Only the last was built. A lead now says how far its sender is from the holder, or that it would not relay, as on a metered link. After four tries in which no neighbour
offers the whole version, the searcher pleads with the nearest sender. That one opens the version in memory and searches in turn, so a longer way needs no rule of its own.
It closes the version two minutes after the last plea or request. Needs alone do not keep it, or a first contact would stay awake for as long as the holder is off.

## What went wrong

- **The search did not survive loss.** A question and its lead must each cross every hop. With 30% lost on each link, a holder four hops away was not found in five minutes.
  A peer with few contacts now spends its eight messages on copies, and leads and pleas go four times.
- **The store still speaks of versions that it has closed.** Such a notice reached the relayed version of the same identity, and seed 52112 crashed. The store now has no say in those.

## What is left

A machine cannot relay a version that its store has open and unfinished, as after `only` has dropped it. It then says that it would not, and another must.
