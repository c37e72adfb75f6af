# A command's run counted though its drive had been away

- **Found by** `test_so_does_a_moment_without_their_drive`, which failed once on overloaded cores.
- **How it showed.** The drive was unmounted and mounted again between two of the peer's looks, and the run counted.
- **Cause.** A change that left no trace was known by the text of the table of mounts being the same. The new mount had another number, so the text differed, though no mount did.
- **Fix.** The mounts are compared, without their numbers and in any order.
- **Test.** `tests/system/test_replugged_drives.py`, which holds the peer meanwhile.
- **Cost.** A remount that changes only an option such as `nosuid` makes the command run once more.
