# Revoked and unknown machines read later settings

**Found by** a model testing `kestrel set`. `kestrel set` on a revoked laptop listed a new bundle's name and a new site.

**Cause.** Settings were entries of the trust records, which any caller may fetch. Broadcasts and sticks sealed those only with the fleet's secret.

**Fix.** Settings are a book of their own. A peer gives it only to members, and broadcasts and sticks seal it with the key that only members get.

**Test.** `test_reach_of_settings.py::test_only_members_read_settings`, and `Bulletins` in `carrying_test.cpp`. The wire changes, and a hello grows by about 24 bytes.
