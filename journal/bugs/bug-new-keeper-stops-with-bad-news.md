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

## Laptops that stop together

**How it showed.** Of 100 laptops that were stopped at once, 69 were listed. Of 200 that exited by themselves on a busy machine, 4 counted. A model testing
the network also got a false go: under `--up 64kbit`, the cap dropped the keeper's last burst, and the bad news with it.

**Cause.** The last cards were sent once, with no receipt, to neighbours that were stopping too.

**Fix.** A peer *parts* before it stops (`census/parting.hpp`): it repeats its cards until each has a receipt, and dials its first contacts if none comes. A keeper
also hands a lost copy on at once, and no longer only when it stops.

**Tests.** In `test_kept_cards.py`, 100 laptops that are stopped at once, which failed before. `tests/census/parting_test.cpp` has the fade and the lost copy.

200 real peers at 35% loss, with 100 ms at each, on a busy machine. Nobody looked until all were off. The times are from their start to the answer, one run each:

| The laptops | Before | After |
|---|---|---|
| Exit when complete | No go: 80 listed, 4 verified, 55 s | Go: 201 verified, 45 s |
| Are stopped at once | No go, as above | Go: 201 verified, 35 s |

**Cost.** A stop takes a round trip more. It takes 5 s more if the way to the publisher has just died, or if all neighbours are of release 0.1.0.

**What a model testing this fix found.** The keeper handed a loss on, but not its repair, so a mere `touch` left a laptop uncounted after a power cut. It missed a
loss that was found at a start. And a relay that is an anchor handed nothing on. The last two gave a false go. The peer itself now says which cards to hand on, and an
anchor hands them to its first contacts. `parting_test.cpp` has the repair, and `test_kept_cards.py` the relay.

A further tester got two false gos from that. Two relays gave each other the receipt, and the publisher never got the card. An anchor now owes each of its first
contacts (`TwoRelays`, in the same file). And an earlier release's laptop asks for no hand-over, so the keeper again hands a loss on by itself. Only the
tester's script shows that one. Such a laptop's repair is not handed on, which can give a false no go after a power cut.

**Still open.** A laptop that loses power together with all that keep its card is on no list: `test_open_go.py` shows it.
To hand on every first ready card was considered, and not tried. Each watcher would get every card twice, and it would be no cure: an anchor forgets a
ready card after a day, or when that laptop connects.

## The repair of an earlier release's laptop

**Cause.** Its keeper handed the loss on, and left the repair to the laptop, which asks for no hand-over. The publisher kept the loss.

**Fix.** A keeper that speaks for bad news hands that peer's next card on too. The test is `AlsoFromAnEarlierReleaseThatSendsNoHandovers`, which drops the
laptop's hand-overs, and fails without the fix. A keeper that was taken on between the loss and the repair knows of neither.
