# A withdrawal forgot a drive that only `import` had used

- **Found by:** a model testing an earlier fix.
- **How it showed:** `import --out` put a bundle on a second drive. With that unplugged, the withdrawal counted as complete.
- **Cause:** Such an import left the record of the peer's drive alone, and returned before it noted its own.
- **Fix:** It notes its drive as a former one, and fails if it cannot.
- **Test:** `test_a_withdrawal_waits_for_a_second_drive_that_import_has_used`.
- **Cost:** That drive must be mounted once after a withdrawal of a bundle that was imported there.
