# A keeper that stopped took a laptop's loss with it, and finished laptops fell off the list

**Found by** a model testing the go.

**How it showed.** Four laptops reported modified copies and lost power. The others were stopped 10 s later, and the fleet said GO. Separately, of 60
laptops that exited with 0 at 35% loss, only 54 or 55 were listed.

**Cause.** A keeper handed its cards on before it added the bad news of neighbours that still seemed connected. It sent them once, to one neighbour. A
laptop's own farewell went only to its keepers, which were leaving too.

**Fix.** The bad news is added first. Cards and the farewell go to three neighbours that are nearer to an anchor, several times each.

**Tests.** `test_a_keeper_that_stops_hands_on_the_loss_of_a_laptop_that_has_just_lost_power` failed before. The finder's scripts for the false go pass, and
all 61 of its fleet of 60 are listed (one run).

**What went wrong on the way.** A peer was handed its own card, and kept it. Once it did not, a unit test lost a laptop. The receipt was the end of a
signature, and simulated signatures are all alike, so one receipt stood for every card. It is now a hash of the card.

**Cost.** A stopping peer sends up to 384 datagrams more.

**Still open.** Of 100 laptops that were stopped at once, 69 were listed, and of 150 that exited by themselves, 114 counted. A laptop with no connection to
a machine that stays on has nobody to tell. A stopping peer would have to wait for receipts, which was not tried. `test_open_go.py` shows it. The same model saw
14 of 20 simultaneous `kestrel fleet` commands time out, where the stated limit is 8 at a time.
