# A push failed by a `stream` URL, behind a proxy, and under sudo

- **Found by** a model testing uplinks, and a model testing the publisher's tools.
- **How it showed.** It signed nothing by TCP, and gave 2 after signing under sudo.
- **Cause.** A first contact with no known address was never taken for one. The wait for a holder read `fleet.toml` again, and had only UDP.
- **Fix.** Whoever answers such a dial is a first contact. The peer does the count.
- **Test.** `tests/system/test_streams.py` and `test_push.py`.
- **Cost.** None.
