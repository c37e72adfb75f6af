# Browsers got garbled accents, a whole map for a range, or 403 by IPv6

- **Found by:** models testing outside networks and the page.
- **How it showed:** A `.md` or `.html` file showed wrong accents. After any update, a viewer's next range brought the whole file. A phone on a LAN with a provider's IPv6 prefix was refused.
- **Cause:** Only `text/plain` had a charset. The browser kept ranges, and so added the old tag. Global addresses were never taken for the LAN.
- **Fix:** Text that begins as UTF-8 says so. Ranges are not to be stored. An IPv6 address on the link counts if that link also has private addresses.
- **Test:** `test_a_browser_shows_accents_and_keeps_to_its_ranges_across_an_update`, `test_a_providers_ipv6_prefix_is_part_of_a_private_lan`.
- **Cost:** A browser fetches a range again where it might have kept it.
