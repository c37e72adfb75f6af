# A push beside a peer trusted any first contact

- **Found by** a review of the limits.
- **How it showed.** It gave 0 while its first contact was cut off, and the fleet then ignored the version.
- **Cause.** Only a peer that the push had started asked for a witness.
- **Fix.** Every push has its peer ask, and takes only a fresh answer. A first contact dates its word by when it last heard the others.
- **Test.** `tests/system/test_push.py`.
- **Cost.** A push beside a peer now needs all first contacts, as any other does.
