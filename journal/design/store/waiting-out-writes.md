# A reading waits out any write

## The problem

Linux dates a file when a write begins. A peer that started during a long write saw that date stand still, read ahead of the write, and reported
`complete`. The bytes then changed with no sign.

There had been no test, since it took a race. `held_write.py` now holds a write with userfaultfd, after it has dated the file and before its first byte.
On 5a6e004d the peer reports `complete` on Btrfs, on NTFS through FUSE, and beside a direct write on ext4.

## The rule

Every read from the medium first waits for the file's lock, which a write holds from start to end. A write that begins later moves the date.

The plan was one call, `lseek(SEEK_HOLE)`. The source of Linux 6.1.197 shows that this is not enough:

| File system | `lseek(SEEK_HOLE)` | Otherwise |
|---|---|---|
| ext4 | Takes the lock shared (`ext4_llseek`) | So does a direct read, which is why an ordinary write never showed the fault there. A direct overwrite shares the lock |
| Btrfs | Takes it shared (`btrfs_file_llseek`) | |
| tmpfs, F2FS, FUSE | Takes it whole (`shmem_file_llseek`, `f2fs_seek_block`, `fuse_file_llseek`) | |
| Overlay | Passes the call to the layer (`ovl_llseek`) | |
| XFS, NFS | Takes none | Every read takes it shared (`xfs_file_buffered_read`, `xfs_file_dio_read`, `nfs_file_read`) |
| FAT, the kernel's exFAT and NTFS | Takes none (`generic_file_llseek`) | |
| SMB | Takes none (`cifs_llseek`) | |

ZFS is not in that source, and was not checked.

| Option | Why, or why not |
|---|---|
| `lseek` alone | It misses the sticks and cards on which writes are slowest, and direct writes |
| A direct read past the end | It takes the lock on FAT (`__blockdev_direct_IO`), but still shares it with a direct write |
| `fsync` | It flushes the drive for every segment |
| Fail a check while the file is open for writing | Tried earlier: a copied output folder with an open database had no go |
| Remove an attribute that cannot exist | Chosen, beside `lseek`. `vfs_removexattr` takes the whole lock before it looks at the name, the rights or the file system |

The second call is refused on a read-only mount before it takes the lock, so `lseek` stays. It is made only where the times of modification and of change lie in one
second, as they do during a write. So installed files are spared it.

The kernel's FAT, exFAT and NTFS, and SMB, were not tried, since the test machine's kernel has none of them.

## What is left

A write holds no lock here if it comes from another machine, or if it was handed over as an asynchronous direct one. The file is then read again
when its writer closes it, or by the daily scrub.

Supersedes: bug-w17-writes-that-times-do-not-show.md
