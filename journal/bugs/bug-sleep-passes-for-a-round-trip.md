# A sleep passed for a round trip

## The problem

At ad27f43c, mixed seed 100001 left one machine on a thief's unfinished version for all 940 s of the calm. It had slept while the key was replaced.
The next change of timing hid that.

A trace showed that all its neighbours offered the new trust records, and that it asked for them once. It had dialled just before it slept, and read the
replies when it woke, before any poll had ended those dials. Each such connection took the whole sleep for its round trip: 3,637 s on the one that it asked.
No page came back. A request is repeated, or passed to another neighbour, only after a round trip. Meanwhile all who had newer records waited in its lobby.

## The fix

A reply counts only within its dial's own time, whether or not a poll has come first. Open connections already had that rule, and it also bounds the
other end's measure. `Handshake.AReplyThatWaitedThroughASleepMakesNoConnection` fails without it. With only this change, the seed at ad27f43c settles in 32 s.

I did not cap the round trip instead. The other end has given such a connection up, and a false value of several seconds would still slow every timer on it.

## Wrong guesses

I first read the choice of targets and the heads that wait for their records, since the symptom was a version. The machine's log had no line about changed
keys, which should have led me to the records at once.
