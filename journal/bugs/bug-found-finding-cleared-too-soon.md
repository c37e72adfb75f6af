# What verify found was cleared before the ledger had it

- **Found by:** a model testing the store.
- **How it showed:** By reading.
- **Cause:** Taking the bookmark removed the mark.
- **Fix:** Only saving the ledger does.
- **Test:** `test_remembered_flaws.py`.
- **Cost:** One look for each save.
