# Exporting again stripped a revocation from a stick

- **Found by** a model testing the operator's tools.
- **How it showed.** A camp that had not heard wrote over the same version. The revoked laptop could then open it, and a new one could not.
- **Cause.** The label was sealed with the exporter's records alone.
- **Fix.** It is sealed with those and the stick's together.
- **Test.** `tests/system/test_stick_records.py`.
- **Cost.** None measured.
