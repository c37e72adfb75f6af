# A publisher's command was given what was excluded

- **Found by:** a model testing the clients.
- **How it showed:** `cp -r "$KESTREL_PATH"` copied a private folder that `--exclude` had left out.
- **Cause:** The command got the published folder itself.
- **Fix:** If that holds more than was signed, the version is copied to `OUT`, and the command gets the copy.
- **Test:** `test_hook_input.py`.
- **Cost:** Room for that copy.
- **Still open** (`test_open_blind_spots.py`): A folder that was published from `OUT/NAME` itself cannot be copied there.
