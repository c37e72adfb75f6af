# The file server took a VPN for the LAN

- **Found by:** a model testing uplinks and metering.
- **How it showed:** A client beyond a tap device, or a tunnel within the Wi-Fi's range, got the files.
- **Cause:** Its address was matched with any interface's range.
- **Fix:** The route back to the client must leave by a plain interface with that range.
- **Test:** `test_a_tunnel_is_no_lan_even_within_the_range_of_one`.
- **Cost:** One more question to the kernel for each request.
