# Bug 36: `publish` signed a copy of the key or of the fleet's secret

**Found by** a model that tried the manual's caveats on the real program.

**How it showed.** The key saved as UTF-16, base64, zip or tar.gz was signed, and so was `fleet.toml` in a tar of over 32 KiB.
A laptop then signed a bundle that headquarters installed.

**Cause.** The search knew only plain hex digits, and excused the fleet's secret in large files for the sake of disk images.

**Fix.** `SecretFinder` ignores NULs and line breaks, which covers UTF-16, UTF-32 and wrapped text, and knows the base64 of the
digits at each alignment. `search_unpacked` walks nested archives with libarchive. The excuse for large files is deleted.

**Tests.** `tests/system/test_secrets.py`: all 16 forms fail on 087e4df. The unit test that demanded the excuse now demands a refusal.

**Cost.** A new library. Each file is opened once more, and archives are unpacked at each `publish`. On a busy machine, one run
each, a dry run of `/usr/include` took 0.9 s against 0.35 s, and of `/usr/share/doc` 1.0 s against 0.3 s. A disk image may no
longer carry `fleet.toml`.

**Still open.** No search can find every form: an encrypted copy cannot be told from noise. This one also ends at an archive
that lies inside another kind of file, such as a disk image (the expected failure in the same test file), at eight layers, and at
1 GiB plus a hundred times a file's size.

**What a model testing this fix found.** A compressed disk image was signed: it starts with zeros, which tar takes for its end, so the
rest was never unpacked. Compression is now undone by itself, and all of its output is searched, before any format is tried.
