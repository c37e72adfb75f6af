# A modem, a hotspot, a fresh link or a failed question counted as free

- **Found by:** a model testing uplinks and metering.
- **How it showed:** Each let 9 to 32 MB past an allowance of 2 MB or less.
- **Cause:** Devices' names were matched with interfaces, the exit code was ignored, a new network was not asked about, and a link that was not yet
  running was not listed.
- **Fix:** `host::NetworkManager` keeps its word for each interface until the network changes. Until the first word, a link counts as metered if
  there is an allowance or a choice. The kernel tells of changes.
- **Test:** `test_a_metered_one_is_spared`, and three tests that name NetworkManager or a new network in `test_metered_links.py`.
- **Cost:** `nmcli` runs once a minute, and a few times after each change.
