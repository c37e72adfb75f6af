# Served files ignored the pause, the hours, the allowance and the cap

- **Found by:** a model testing uplinks and metering.
- **How it showed:** A paused and capped machine sent 12.5 MB by HTTP beyond its site.
- **Cause:** The file server never asked.
- **Fix:** A pause stops all readers. Those beyond the LAN pay for each piece to the peer's own account and cap.
- **Test:** `test_a_pause_stops_all_readers`, `test_readers_beyond_the_lan_spend_the_allowance`, `test_readers_beyond_the_lan_obey_the_cap`.
- **Cost:** A pause or a spent allowance breaks off the downloads that are under way.
