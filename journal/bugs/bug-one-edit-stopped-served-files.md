# One edited file stopped the serving of its bundle, and a start gave 404

- **Found by:** models testing the clients and outside networks.
- **How it showed:** After one edit on a publisher or a laptop, every file gave 503. During the check at a start, and on the publisher for good after a restart, they gave 404.
- **Cause:** A bundle was known only from its `complete` event, and served only while it stayed complete. The snapshot was never read.
- **Fix:** Every byte is checked anyway, so the phase no longer matters. A damaged segment is read from the snapshot, or its sound files are proven by their own hashes.
- **Test:** `test_a_publisher_serves_what_it_signed_while_it_edits_the_next_version`, `test_the_other_files_are_served_while_one_awaits_its_repair`.
- **Cost:** A served bundle keeps about 32 bytes more for each file in memory.
