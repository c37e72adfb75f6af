# Three of the peer's events had no `uptime_s`

- **Found by** a model testing the clients.
- **How it showed.** `hook`, `trust` and `http` lacked the field that the manual gives to all.
- **Cause.** Each caller had to add it.
- **Fix.** The screen adds it to every event.
- **Test.** `test_its_event_has_the_uptime_as_all_the_peers_do`.
- **Cost.** None.
