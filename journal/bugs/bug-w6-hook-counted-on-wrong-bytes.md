# A command counted though it had read wrong bytes

- **Found by:** a model reading the project's own records.
- **How it showed:** A file was overwritten during the run and put back with `cp -p`, and the fleet had a go.
- **Cause:** A moved time of change led only to one more reading.
- **Fix:** Inotify watches the folders during the run. Without it, only a change of links, mode or group excuses a moved
  time. Failing every such run was rejected, since a command that runs `chmod -R` would never count.
- **Test:** `test_hook_input.py`.
- **Cost:** One watch for each folder while a command runs.
- **Still open** (`test_open_blind_spots.py`): Inotify does not report a write through a mapping. One that puts back both bytes and date is unseen.
