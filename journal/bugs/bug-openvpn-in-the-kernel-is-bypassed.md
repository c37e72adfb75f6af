# OpenVPN's kernel device was bypassed

- **Found by:** a model testing the fixes for uplinks, by reading the driver's source. Release 0.4.0 did not have it.
- **How it showed:** 7.7 MB of a 10 MB bundle came beside the VPN. The test machine lacks the module, so a preloaded `ioctl` gave its answers.
- **Cause:** A device for bare IP packets was taken for a modem if it named any place on a bus. OpenVPN's gives "ovpn".
- **Fix:** Only a numbered place counts.
- **Test:** `test_nothing_bypasses_openvpn_in_the_kernel`.
