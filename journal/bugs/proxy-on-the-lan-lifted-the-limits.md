# A proxy on the LAN lifted the allowance and the hours

**Found by** a model testing the clients.

**How it showed.** A camp with no label took 30 MB with an allowance of 6 MB, and 7.8 MB outside its hours. Its first contact was under 10 ms away.

**Cause.** A stream was weighed by the proxy's address, so the first contact passed for a machine on the LAN.

**Fix.** A stream through a proxy leads beyond the site.

**Test.** `test_also_through_a_proxy_on_the_lan_to_a_first_contact_that_is_near`.

**Cost.** The limits also apply to a member of the site that is reached only through the proxy.
