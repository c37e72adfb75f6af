# The link was not made again while an update waited

- **Found by:** a model testing the core.
- **How it showed:** A laptop that was cut off had no `OUT/maps` after a rename, though the version was whole.
- **Cause:** The sentry looked through the link, and found every file missing.
- **Fix:** It looks at the ledger's home, and reports the name as a blemish.
- **Test:** `test_remembered_flaws.py`.
- **Cost:** None known.
