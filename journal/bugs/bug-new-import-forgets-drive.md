# An import made the peer forget its drive

- **Found by:** a model testing the operator's tools.
- **Showed:** After an import with another `--out`, a start without the drive filled the bare mount point.
- **Cause:** `Claim::take` saved the record of the drive for an import too.
- **Fix:** An import writes that record only if there is none.
- **Test:** `test_claim.py::test_an_import_elsewhere_does_not_forget_the_drive`.
- **Cost:** None.
