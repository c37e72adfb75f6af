# A first contact on the LAN keeps an idle peer from its metered uplink (open)

**Found by** a model testing the fixes to uplinks.

**How it shows.** The dish is dead, and one first contact is on the camp's LAN, with no way out. In two minutes the laptop did not reach the other by its phone, so it heard of no new version. A download that had begun did move to the phone.

**Cause.** The near first contact keeps the peer in touch, so it does not count as blocked. `Paths::probe_unreached` tries only free uplinks.

**Fix.** None was tried.

**Test.** `test_a_metered_uplink_is_tried_though_a_first_contact_on_the_lan_answers`, which is expected to fail.
