# Bug 57: more than one copy crosses a site's link, and a starved peer takes useless packets

**The copies are fixed. The useless packets are open.**

**Found by** a model that compared the promises with the journal's figures and the matrix's baseline.

**How it shows.** Both are simulated, at 0415353. At e3aac41 the tests read 7.0 copies and 5.8%.

- Eight laptops share a radio channel of 15 Mbit/s behind a link of 20. On five seeds, 3.4 to 6.6 copies crossed the link. Without
  the shared channel 1.06 did (one seed).
- Two of ten laptops have 0.35% of a core. Over three seeds, 9.7% of their packets added nothing, against about 1% with a whole core
  and a limit of 2%. The matrix starves them half as much and missed that limit on about one seed in five, so its check was once
  loosened to the median. It now misses it on 3 seeds in 200, and asks for nine in ten again.

**Cause of the copies.** Data from outside keeps its floor against the channel's queue, and starves the flows inside. A member that
falls behind tries outsiders, gains what it takes from the others, and so goes on.

**Fix.** A member does not try while its probed uplink is far above what it gets, if insiders and outsiders have lately met one long
queue (`Site::is_held_by_channel`). On six simulated seeds, 5.1 to 7.8 copies became 1.10 to 1.22, and the site was no slower. Sixteen
laptops took 1.2 to 1.3. With 25% loss at the laptops, which alone needs 1.33, 4.6 to 8.8 became 1.5 to 1.7. It was not run on real sockets.
The cost is a ping a second to one outsider while the queue lasts. Tests: `test_one_copy_crosses_into_a_site_on_one_channel`, and one
for the first of these failures.

| Tried | Why it failed |
|---|---|
| The probe alone | Thin uplinks behind a policer pass it at full speed. Such a site took 190 to 320 s, not 33 |
| The probe and a queue inside, just now | The queue comes and goes: 4 to 7 copies |
| The same, remembered for 30 s | Thin uplinks behind a shaper that allows bursts have such a queue: 105 s, not 34. `sites/thin_uplinks` missed its limit on 3 of 20 seeds |
| Looking at outsiders during a trial too | The trial makes its own queue: 57 s on half of those seeds |

**The useless packets** peak at 20 to 30% in the seconds after a starved peer has taken in far more than it can read, and its socket
overflows on most seeds. The guess that senders take the backlog for lost and send again was wrong. Waiting 300 ms longer for that, or
twice the growth of the round trip, left 2 to 9%. Nothing was tried against the overshoot itself.

**Tests.** An expected failure in `tests/system/test_open_links.py` shows the useless packets. None covers the 1.93 copies that once
crossed a region's link, or the audit's two untraced readings of 1.62 and 2.01.
