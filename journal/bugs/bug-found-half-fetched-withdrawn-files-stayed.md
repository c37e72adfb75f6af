# Half-fetched withdrawn files stayed

- **Found by:** a model testing the core.
- **How it showed:** They stayed in `OUT/.kestrel` until the republished version was whole.
- **Cause:** The eviction cleared staged trees only in former output folders.
- **Fix:** It does so in the present one too.
- **Test:** `test_hidden_leftovers.py`.
- **Cost:** The new version cannot reuse those bytes.
