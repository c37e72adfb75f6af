# `--exit-when-complete` gave 1 beside a live first contact

**Found by** models testing the known issues and the fleet's view. There are two causes, and one is still open.

**Fixed: a first contact that was met at its LAN address.** It was known by the connection's address, and a dial that reached the
same peer at the listed address was dropped without a word. The link now reports who answered each dial, and `Touch` knows a first
contact by that identity. A peer that is about to give up dials its missing first contacts once more, which costs a few datagrams.
The test is `test_a_first_contact_counts_when_it_is_met_at_its_lan_address` in `tests/system/test_exits.py`.

**Open: a crowd at a thin uplink.** A publisher that has spent its allowance ignores dials, and a laptop cannot tell that from a
publisher that is off. It gives up after 10 s. `tests/system/test_open_exits.py` shows it. Two cures were considered and neither was
built. Waiting two minutes for any silent first contact breaks the promised answer within 10 s. Deferring every dial spends the
uplink that the allowance protects, and needs the simulated crowds to be measured again.
