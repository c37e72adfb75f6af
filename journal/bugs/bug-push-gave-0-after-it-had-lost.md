# A push gave 0 after it had lost

- **Found by** a model testing the publisher's tools.
- **How it showed.** Its own peer had heard of the winner six seconds earlier.
- **Cause.** It looked for a winner once, just after signing.
- **Fix.** It looks until it exits, and ends only on a word that the first contacts gave after a holder was found.
- **Test.** `tests/system/test_push.py`.
- **Cost.** About a second for each push. A first try wanted a source for that word in every fleet, and never ended where the push had just ended the only publisher's standing as a source.
