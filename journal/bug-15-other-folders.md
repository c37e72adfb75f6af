# The peer used other folders than its readers

- **Found by:** a model testing installing and upgrading, and a model trying other programs' public bug reports.
- **Showed:** The fleet said go while the documented folder held an old version: with settings that lack `state` and
  `out`, after a link was pointed elsewhere, and after a drive was unmounted.
- **Cause:** Only root got the service's defaults. `--out` was resolved once. `ReadWritePaths=` on a folder of a drive
  keeps that drive mounted inside the service.
- **Fix:** The service, its hooks and its user get the documented defaults. Every output folder is now behind `Drive`,
  which checks every 2 s where the given path leads, and fails all calls once that has changed. The manual now names the
  mount point in `ReadWritePaths=`.
- **Still open:** A service that keeps the old `ReadWritePaths=` line goes on using an unmounted drive. Its own mount
  table does not change, and `ProtectProc=` hides the machine's. No cure in the program was built. `test_open_setup.py`
  shows it.
- **Test:** `test_installer.py::test_the_service_and_root_share_their_default_folders`, and the first of
  `test_claim.py`.
- **Cost:** A changed link needs a restart, and goes unnoticed for a few seconds. A service that used the hidden folders
  needs an upgrade step.
