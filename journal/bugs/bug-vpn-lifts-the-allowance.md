# A VPN lifted the allowance

- **Found by:** a model testing uplinks and metering.
- **How it showed:** A phone carried 21.9 MB of an allowance of 2.
- **Cause:** Only the tunnel was listed, and it had no mark.
- **Fix:** A tunnel is as metered as what may lie beneath.
- **Test:** `test_a_vpn_is_as_metered_as_the_link_beneath`.
- **Cost:** If several links may lie beneath, one metered one is enough.
