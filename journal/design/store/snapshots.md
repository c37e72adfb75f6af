# Signing the bytes that were read

## The problem

An operator who edited a published folder stranded every laptop that still lacked those parts. A snapshot existed, but it
was a second reading that nothing checked or synced. A first version of over 256 MiB had none, and 12 GB needed 121 GB
free. Reading the code showed one more gap: the peer used it only after the next `publish`, so the edit itself still stopped
delivery.

## Options

| Option | For | Against |
|---|---|---|
| Require a snapshot | One rule | A small relay could not publish from a stick |
| Reflinks | No room and no time | Not on ext4, and a clone is not the bytes that were hashed |
| Write it in the hashing pass when it fits (chosen) | It holds the hashed bytes by construction | Room, and an unchanged `publish` writes it again |

Each worker writes the segment that it has just hashed. The hook that shows ranges to the search for secrets was no good
for this: the end of each batch is read twice, and only the second reading is hashed. The search of archives now reads the
snapshot, which saves opening each file again.

It fits if it leaves as much room as it takes, and 256 MiB. The publisher's own copy in its output folder may need that
room. The snapshot that it replaces counts as free, or a tight disk would have one only for every other version.

## Figures

Wall seconds of three runs, taken in turn with 38c7834 on three cores of a shared machine at a load of 16, on a virtual ext4
disk with the input in the cache. The state folder's size is in MiB.

| Input | Publication | Before | State | After | State |
|---|---|---|--:|---|--:|
| 20 files, 1 MB | First | 0.03, 0.04, 0.04 | 1.3 | 0.04, 0.04, 0.04 | 1.3 |
| 50,000 files, 200 MB | First | 2.21, 2.40, 2.67 | 195 | 1.15, 1.64, 1.26 | 195 |
| | After an edit | 2.01, 2.20, 2.18 | 197 | 1.44, 1.78, 1.45 | 197 |
| | Unchanged | 1.49, 1.69, 1.68 | 197 | 1.38, 1.64, 1.71 | 197 |
| 2 files, 2 GiB | First | 6.10, 5.03, 3.83 | 6 | 4.90, 6.40, 4.03 | 2,054 |
| | After an edit | 12.62, 11.97, 7.69 | 2,055 | 5.43, 6.81, 5.07 | 2,055 |
| | Unchanged | 5.40, 6.78, 4.45 | 2,055 | 5.35, 5.03, 6.00 | 2,055 |

This disk writes as fast as three cores hash, so the write hides behind the hashing. On a slower disk it will set the pace.

## What failed

The publisher's copy in its output folder first read the snapshot through a function, and kept the folder as its origin.
Where there are reflinks, that would have cloned the edited blocks. The snapshot is now an origin of its own, as a version of one file.

A folder that is wholly gone is not served from the snapshot. The peer takes that for an unmounted drive, as before.
