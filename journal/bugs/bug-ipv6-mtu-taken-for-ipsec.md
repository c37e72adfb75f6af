# A lower MTU for IPv6 was taken for IPsec

- **Found by** a model testing the fix of [IPsec](bug-ipsec-policy-is-bypassed.md). No release had it.
- **How it showed.** A laptop never left a silent uplink whose IPv6 MTU was 1,480.
- **Cause.** The socket's MTU was compared with the device's, but IPv6 keeps one of its own.
- **Fix.** It is compared with that.
- **Test.** `tests/system/test_uplinks.py`.
