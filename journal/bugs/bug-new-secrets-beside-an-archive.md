# A secret before or after an archive was signed

**Found by** a model testing the operator's tools. `fleet.toml` was signed in an initrd, which is a plain cpio and then a packed one, and in a
container that ends with a zip. So were base64 of a tar.gz, base64 of UTF-32, and base64 in a comment.

**Cause.** Once a reader had claimed a file or member, nothing else in it was looked at.

**Fix.** No reader claims anything. Every file, and all that is unpacked, is scanned from end to end for the start of packed data, and only
what has been decoded to its proper end is skipped. Tar, cpio and stored zip members then need no reader, so that code is deleted. Gzip, zlib, xz
and zstd are decoded with their own libraries, which say where a stream ends. Base64 of an archive is one more kind.

**Tests.** `tests/system/test_secrets.py`. The finder's cases `initrd` and `ziplast` pass.

**Left.** An archive that a disk image holds in fragments, which the last test shows. It cannot be told from a broken one, and to refuse those would refuse
any image with a deleted or fragmented archive.

**A qcow2 image** holds deflate streams with no header, and a try at every byte would be far too slow. So its tables are read, and its disk is
searched in order. Inside packed data it is held in memory, and refused if over 256 MiB follow its start. Compressed clusters that only
an internal snapshot uses are not read.
