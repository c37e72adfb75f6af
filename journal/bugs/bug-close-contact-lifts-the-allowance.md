# A first contact 20 ms away lifted the allowance and the hours

- **Found by:** a model testing uplinks and metering.
- **How it showed:** 12.7 MB came on an allowance of 2, and the view said that nothing was spent.
- **Cause:** The round trip made it a member.
- **Fix:** Where a meter, hours or exempt caps apply, a peer behind a router is a member only with a private address and the same label.
- **Test:** `test_a_first_contact_with_no_label_is_no_member_however_close`.
- **Cost:** Such a site with several subnets needs one label on all its machines.
