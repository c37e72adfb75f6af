# A go by a card that a later one had outdated

**Found by** a model testing the clients.

**How it showed.** A laptop that was off still had a withdrawn bundle, or had reported a lost copy two days before a
trial. The watcher's older card gave a go, and said that the bundle was gone.

**Cause.** A watcher keeps a card for good. Keepers saved no good news of a connected peer, dropped it after a day, and
took a trial for others as the end of bad news.

**Fix.** Keepers save every card. They forget one only after handing it on, and anchors forget none. A machine that is
off counts as rid of a bundle only if it had heard of the withdrawal.

**Test.** Four cases in `tests/system/test_old_cards.py`, seen to fail on b96d476. The keeper's unit test now hands its
cards on before it expects them to go.

**Cost.** The publisher and the first contacts list up to 8,192 retired machines for good, so a head count needs
`--forget` or a roster to leave them out.

**What failed.** At first only the question about the withdrawn bundle itself doubted an earlier card. A model testing
the fixes had a laptop go off with its only keeper, and the plain question still gave a go. Every verdict now doubts
that card. So after a withdrawal, packed laptops count only for another `--bundle` until they have been on again.
