# Withdrawn bytes stayed with the bad blocks

- **Found by:** a model testing the store.
- **How it showed:** By reading.
- **Cause:** Nothing removed `OUT/.kestrel/bad`.
- **Fix:** Those files bear their version, and go when it is withdrawn.
- **Test:** `medium_test.cpp`.
- **Cost:** The blocks may be handed out again.
