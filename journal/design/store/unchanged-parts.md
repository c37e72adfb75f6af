# Publishing only what has changed

## The problem

With one line changed in 377 MB of programs, `publish` took 5.3 s on one core and wrote 376 MB. We had blamed the snapshot's write. A
profile showed that on a fast disk this was under a tenth. Nearly half went on compressing every segment again, only to learn a hash
that the last index already had, and a tenth on searching the same archives for secrets.

## Options for the snapshot

| Option | Against |
|---|---|
| Edit the last snapshot in place | It is the patch's base and is still being served, and an insertion moves all that follows |
| A file for each segment, with hard links | 7,500 files and syncs for 12 GB, and earlier snapshots would be unreadable |
| Append to one shared file | A refused folder's secret, or a killed command's bytes, would stay in it |
| **Leave holes, and link the last whole snapshot beside it** | What has changed since that one is written each time |

Once a quarter is not in the base, the snapshot is written whole, and becomes the next base. A shared file also shares its decay.
To compare all of it would be a second reading, so each publication compares a random sixteenth, and writes everything if that differs.

The memo now has the lists of chunks, which the last index signs, so a damaged memo cannot change a content hash. It also has a hash of
the release, the compressor and the secrets. If any of those differs, all the work is done again.

## Result

One core of a busy machine, ext4, with the input in the cache.

| | Seconds | Processor seconds | Written, MB |
|---|--:|--:|--:|
| Before, three runs | 5.3 to 5.4 | 3.8 to 4.7 | 376 |
| The shared snapshot alone, one run | 4.1 | 3.9 | 4.8 |
| With the memo too, three runs | 1.1 to 1.2 | 0.9 to 1.0 | 4.8 |

What is left is the one reading: a third for SHA-256, a fifth for finding the cuts, and a sixth for the search for plain secrets.
A large file of which any part has changed is still read a second time, by the search for packed secrets.
