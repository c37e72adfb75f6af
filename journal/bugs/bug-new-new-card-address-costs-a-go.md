# Open: a laptop whose network card has a new address may not count while it is off

**Found by** a model testing the go. A colleague kept the laptop's card of v1 and was off. The laptop came back with another address on its only
network card, fetched v2 and went off. Once the colleague was back, the publisher's machine gave no go. 75ac453 gave one.

**Cause.** All marks hash that address, so the two runs share none. Keepers hold both cards, and the roster keeps the old one as a rival.

**Why it is open.** The two runs look like a laptop and an image of its disk on another machine. If one series were enough to weigh them, only
the keepers' ages would stand between such an image and a wrong go, and a saved age rests on a calendar. That was reasoned, and not built.

**Test.** `test_a_laptop_counts_though_its_card_has_a_new_address` in `test_open_runs.py`.
