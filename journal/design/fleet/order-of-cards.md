# Ordering a key's cards

## The problem

A watcher must say what a laptop holds while it is off, from cards that reach it in any order. It weighed three witnesses: the count of starts, the
peer's date and the cards' ages. Seals told whether the count had been restored, and marks from network cards whether two runs were of one machine. Six known
issues came from this, three of them false goes. Each fix for one history broke another that left the same evidence.

## The options

| Option | Outcome |
|---|---|
| More witnesses | Not tried again. An image of the whole disk defeats every seal |
| The count alone, with a jump as in OSPF | Built, by taking the challenge out. 27 of 600 seeded histories gave a false go: a restored laptop is heard unfinished, and a higher card from before turns up after it has gone |
| The challenge alone | Built, by taking the jump out. 240 of an earlier set of 500 failed: clones are not found, and a restored laptop does not count though it answers |
| A card names its last watches | Not built. A `fleet` that runs each minute would push an occasional watcher's out in eight minutes. One number for each watcher takes the same room |
| Only the watcher that heard a card asks for its challenge | Not built. It needs a flag for each saved row, and a second rule for keepers. Comparing the two cards needs neither, and protects new watchers too |
| Count, jump and challenge | Chosen. No history fails |

A clone must be proved, since the mark lasts as long as the key. Two runs in a watcher's table prove nothing: a killed run stays there for 6 s. Nor does the link's warning,
which a late datagram can cause. But if a card says that it jumped past this very run, which still runs, then the two overlapped. The warning now only makes the neighbour fetch both cards.

## What failed

- At first a peer sent a returning neighbour three copies of each card that it held. On a 16 kbit/s link with lives of 7 s, the index then never arrived. The simulator's peers kept no
  count of starts, so those cards piled up. Now it asks for the neighbour's card, in 7 bytes, and shows its own only if that does not outdate them. The simulator keeps the count too.
- The first random histories passed without the challenge. Every card reached the office, which showed it to the laptop. They needed a keeper that goes off with a card that nobody else has.
- The watcher's number first rose by the whole time since its save. A clock that starts in 1970 at each boot would have used up 32 bits in fourteen boots. It rises by an hour at most.

## The cost

Each peer signs one card and writes one small file for each watch. With 200 real peers at 35% loss on one busy machine, seconds until the go, in alternating runs:

| | Before | After |
|---|---|---|
| From the last peer's start | 21.9, 22.9, 17.6, 22.6 | 18.1, 23.6, 20.4, 17.0 |
| A later count | 13.8 to 21.9, mean 18.0 | 13.9 to 23.4, mean 18.0 |
| With 199 finished and off | 9.3 to 17.4 | 8.1 to 12.8 |
