# A member of the site was not reached by a metered uplink (partly open)

**Found by** a model testing the fixes to uplinks.

**How it showed.** A laptop named no first contact, and had saved the address of a member on another subnet. When its dish died, it took nothing more by its phone. Before lost members were sought by other uplinks, a new version took 4 s.

**Cause.** A member's answer only added a connection, and one that is added by a metered uplink is closed at once.

**Fix.** With no first contact, a member's answer moves the peer to that uplink, as it did before.

**Test.** `test_with_no_first_contact_a_member_of_the_site_is_reached_by_a_metered_uplink`.

**What is left.** A peer whose first contacts are all silent still does not fetch from a member by a metered uplink, and did not before. `ALostMemberOfTheSite.IsNotYetFetchedFromByAMeteredUplink` is expected to fail.
