# A courier's spending stopped a camp

- **Found by:** a model testing uplinks and metering.
- **How it showed:** The camp's link had carried nothing, and it waited for a day.
- **Cause:** Sums were merged from every near peer.
- **Fix:** Peers with two different labels exchange none.
- **Test:** `test_a_visitor_from_another_site_does_not_spend_the_camps_allowance`.
- **Cost:** None. A visitor with no label still counts as a member.
