# Withdrawn files stayed on a swapped drive that came back

- **Found by:** a model testing an earlier fix.
- **How it showed:** `status` said to mount the drive. The peer then left the files there, and gave no go until they were deleted.
- **Cause:** A version's record goes once no tree in sight needs it, and without it nothing proves a file to be untouched.
- **Fix:** The note of a swapped drive gets hard links to the records. They serve for a home that has no other, and go once that drive
  is clear. Where there are no links, the drive's own note of its tree's origin says which version that is.
- **Also:** A drive that left a second time got a fresh note, which forgot what was still on it. That gave a false go. The note now keeps
  its earlier lines.
- **Test:** `test_and_clears_it_when_it_is_back` and `test_a_drive_that_leaves_again_with_a_file_is_still_waited_for`.
- **Cost:** Those indexes stay in the state folder meanwhile. If that has no hard links, the files stay and prevent a go, as before.
- **Not taken:** Keeping the records in their place. Each later drive's note would then list versions that it never had.
- **Still open** (`test_open_installs.py`): A real folder of an earlier release has no note of its origin, so it stays and prevents a go.
