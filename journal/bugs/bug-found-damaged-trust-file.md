# A damaged trust file unsealed the next version

**Found by** a model testing the operator's tools.

**How it showed.** One bit flipped on a publisher that had heard of another's revocation. The revoked laptop imported its next version.

**Cause.** A damaged file passed for no records, and the peer never looked at it again.

**Fix.** No version is signed while either file is damaged. A running peer reads its file after each change and each minute, and writes it again. One that starts on a damaged file sets it aside, where it counts until the operator deletes it or the records have its very length.

**Test.** `test_a_damaged_trust_file_is_written_again_and_no_version_is_signed_meanwhile`.

**Cost.** One small read each minute.

**What failed.** At first any neighbour ended that wait. A model testing the fix made the revoked laptop that neighbour.
Then the file stayed until the records were as long. A padded file was never saved again, and an empty one was passed at once.
