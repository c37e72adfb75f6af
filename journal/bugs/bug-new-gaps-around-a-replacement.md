# Six gaps around `key replace`

**Found by** models testing keys. The tests are in `test_kept_versions.py`, `test_first_after_replacement.py` and `test_lasting_revocations.py`.

| How it showed | Cause | Fix |
|---|---|---|
| Laptops two versions behind lost their files, and older sticks were refused | Only versions that still had records were kept | A publisher lists the ids of the last 128 that it signed |
| Dropping a thief's trial voided the version for the rest | `--drop` took the whole name | It spares this machine's versions if another's stands |
| `rollback` signed a thief's files | `--keep` also kept versions that it had not named | It keeps only those that stand |
| A machine that the thief had admitted was never shown | Only new members were printed | So is each that the old key listed elsewhere |
| `withdraw` left a thief's files | It repeated a withdrawal from before the replacement | It asks the same question as `publish`, and signs anew |
| An empty folder emptied the fleet | The guard took a version 1 for harmless | Not after a replacement |

**Cost.** A replacement takes up to 4 KiB more for each bundle. Earlier releases kept no list, so of their versions only the last two or so stay valid.

**What would not do.** A head's ancestry names older versions, but by four bytes, which a thief can match.
