# A peer did not start while the share of its output folder hung

**Found by** an earlier round's script, rerun on our fixes.

**Cause.** Our fix that tells one drive from another looked at the drive at every start. The project's tests had only hung folders that were not mount points.

**Fix.** A drive that does not answer keeps the record that it has.

**Cost.** None.

**Test.** `test_a_peer_starts_though_the_mounted_share_of_its_output_folder_hangs`.
