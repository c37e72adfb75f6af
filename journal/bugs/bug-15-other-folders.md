# The peer used other folders than its readers

- **Found by:** a model testing installing and upgrading, and a model trying other programs' public bug reports.
- **Showed:** The fleet said go while the documented folder held an old version: with settings that lack `state` and
  `out`, after a link was pointed elsewhere, and after a drive was unmounted.
- **Cause:** Only root got the service's defaults. `--out` was resolved once. `ReadWritePaths=` on a folder of a drive
  keeps that drive mounted inside the service.
- **Fix:** The service, its hooks and its user get the documented defaults. Every output folder is now behind `Drive`,
  which checks every 2 s where the given path leads, and fails all calls once that has changed. The manual now names the
  mount point in `ReadWritePaths=`.
- **The old line:** A service that kept it still used an unmounted drive. The guess that its own mount table does not
  change was wrong: its copy of the mount loses the `master:` tag. `Drive` now looks for that every 2 s and before each
  rename, and then fails all calls until a restart. A first try looked only at the last mount on that point, and was
  fooled by the next drive. The tag stays while the machine has another mount that shares events with that one.
- **Test:** `test_installer.py::test_the_service_and_root_share_their_default_folders`, and the first and last of
  `test_claim.py`.
- **Cost:** A changed link needs a restart, and goes unnoticed for a few seconds. A service that used the hidden folders
  needs an upgrade step.
