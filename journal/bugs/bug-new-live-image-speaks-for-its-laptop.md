# Open: an image of a running laptop with the same marks speaks for that laptop

**Found by** a model testing the go. The image was started with the same network card address, as a cloned virtual machine would be, and stopped.
The laptop's copy was then modified and the laptop stopped. The watcher that had seen this said GO.

**Cause.** The image's run names the laptop's, in one series and with the same marks. Watchers and keepers take that for proof of a restart.

**What was tried.** The roster took that proof only if the cards' ages agreed, and keepers held on to bad news of a run that another succeeds.
Built together with [the attempt for clones](bug-new-last-clone-speaks-for-both.md), this made the test pass. No census unit test failed for it, nor any test
of saved rosters or kept cards.

**Why it was not kept.** By the code, every ordinary restart of an unfinished laptop would then rest on ages. They are whole seconds, a stale entry
stretches them by 6 s, and a saved one rests on a calendar. One wrong order would cost the go until the laptop is heard again. Three quick restarts did not
show that. A margin of 20 s would spare quick restarts, but misses an image that stops shortly before its laptop, and does nothing for a wrong date.

**Test.** `test_an_image_of_a_running_laptop_does_not_speak_for_it` in `test_open_runs.py`.
