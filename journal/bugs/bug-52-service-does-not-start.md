# The service did not start, or ran the old program

- **Found by:** a model testing installing and upgrading, and models testing defaults and field use.
- **Showed:** An import before the first start left root's folders. Settings put in place first kept the service from
  being enabled. The unit needed systemd 247. A stick's installation hid a later package.
- **Cause:** Only the built-in state path counted as the service's. A first installation was told by the settings alone.
  `LoadCredential=` is new. `/usr/local` comes before `/usr`.
- **Fix:** A state folder made in a folder of the service's user becomes that user's. An installation is the first until
  the user, the home and the settings all exist. An older systemd gets a drop-in that copies the fleet file. That was
  tested with a stub, never under such a systemd.
- **Fixed later:** The stick still hid the package, and a warning was no fix. The package's set-up now removes the files of an
  installation in `/usr/local`, unless that is a later release. That departs from Debian's rule to leave `/usr/local` alone.
- **Test:** `test_installer.py`.
- **Cost:** None.
