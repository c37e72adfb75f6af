# A spare phone's route to its DNS server made a VPN metered

- **Found by:** a model testing the fixes for uplinks. Release 0.4.0 did not have it.
- **How it showed:** A laptop with a VPN over free Wi-Fi stopped at its allowance, while its metered modem was idle.
- **Cause:** Any route to one host was taken for one to the VPN's server. systemd-networkd adds one for each DNS server that DHCP names.
- **Fix:** IPv4 routes that DHCP made do not count.
- **Test:** `test_a_route_to_a_spare_phones_dns_server_does_not_meter_a_vpn`.
