# A holder offered a folder that it could not enter

- **Found by:** a model testing the store.
- **How it showed:** It was named as a culprit.
- **Cause:** A blocked copy settles no doubt.
- **Fix:** It stops offering each segment that fails, until it is unblocked.
- **Test:** `test_unreadable_offers.py`.
- **Cost:** One failed request for each segment.
