# A purge of the package disabled the stick's service

**Found by** a model testing the operator's tools, who installed the package, upgraded from a stick, and purged the package.

**Cause.** Both share `/etc/kestrel` and the unit's name, and the package's scripts took them for their own.

**Fix.** They neither stop the service nor remove its settings while `/usr/local` has an installation.

**Test.** The last of `tests/system/test_installer.py`.
