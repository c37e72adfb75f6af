# Status passed a link that led to another card

**Found by** a model testing the store's fixes. After a swap of exFAT or NTFS cards with the same version, `status` said complete, with a path that led nowhere.

**Cause.** It asked what the drive shows, but not whether this machine's link leads there.

**Fix.** It asks both, as `verify` does.

**Test.** `test_status_does_not_pass_a_link_that_leads_to_another_card`.
