# W11: a wiped and renamed laptop counted twice

**Found by** an earlier audit. It had been called a limit.

**How it showed.** Two machines gave a go for `--expect 3`.

**Cause.** Nothing linked a new identity to the one before it.

**Fix.** A peer notes its id and count of starts in its output folder's lock file, and its card names the last three
others that it found there. A ready card of such an identity is passed over, unless that peer has started again since.

**Test.** `tests/system/test_roster.py`, seen to fail on b96d476. It replaces a test that had asserted the false go.

**Cost.** Up to 38 bytes on a card. If a machine's output folder is copied to another, the first counts while off only
after its next start.

**Not taken.** An address is reused by DHCP, and cloned disks share inode numbers and machine ids. Each would have
merged honest laptops.

**What failed.** The first fix dropped the old row whatever it lacked. A model testing the fixes copied an output
folder, and got a go while the first laptop still had withdrawn files. Such a row now objects as before, and is dropped
only if it would count.

**Left.** If both folders are wiped, or the old identity only ran under an earlier release, no trace of it is left.
