# An installation after a removal left the service disabled

**Found by** a model testing the operator's tools. It removed the stick's installation as the manual says, and installed again.

**Cause.** Only a first installation enables the service, and that was told by the user, the home and the settings. All three outlast a removal.

**Fix.** An installer that finds no program leaves a mark before it puts the files in place, and the set-up then enables the service.
The Debian package does the same.

**Test.** `test_installer.py::test_an_installation_after_a_removal_enables_the_service_again`, with a stub for `systemctl`. No cost was seen.
