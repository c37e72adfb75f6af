# An uplink that was dead only outwards was not left

## The problem

A peer took any packet from an outsider as a sign that its uplink worked. When only the way out is dead, outsiders go on sending refusals and pings,
and each of those also ended the peer's own pinging. In the simulator a laptop with a sound second uplink gained nothing in 20 s.

## The fix

While a peer is owed data, only a useful packet or the answer to a ping shows that it is heard. After 0.75 s with neither it keeps pinging, and after
3 s and two round trips the uplink counts as blocked. That is a second longer than for total silence, since the link has shown that it is only half dead
or very lossy.

## Wrong guesses

- The first version went by the time of a parent's last delivery. The watchdog and each new request also move that, so the alarm never came.
- The second let a lone packet end the blocked state that silence had begun, which started the wait for a metered uplink afresh.

An idle peer still notices only when the other ends give up on it, since it expects nothing.
