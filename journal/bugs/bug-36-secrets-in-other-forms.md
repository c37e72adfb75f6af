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

**What a model testing this fix found.** A compressed disk image was signed: it starts with zeros, which tar takes for its end, so the
rest was never unpacked. Compression is now undone by itself, and all of its output is searched, before any format is tried.

**Archives inside other files.** A gzipped key inside a disk image was still signed, since unpacking began only where a file or a member
starts. Data that is no archive is now searched for the first bytes of each format, and unpacked from there. libarchive takes what
follows an xz or zstd stream for damage and drops its last output, so those are cut to their length first. Eight more forms in
the same test file fail without this. It costs a second reading of each file. On a busy machine, one run each, a dry run of 1 GiB of
noise took 2.2 s against 0.9 s, and of 232 MB of small gzipped tiles 3.6 s against 0.2 s.

**Limits.** No search can find every form: an encrypted copy cannot be told from noise. This one does not find compressed data that has no
signature, nor an archive that an image holds in fragments. [A later fix](bug-new-search-for-secrets-gave-up.md) removed the other limits.

**Snapshots in a qcow2 image** were not searched, so a key that had been deleted from the present disk was signed. Each snapshot's disk is now read after the
present one. It is read whole, since an archive can lie partly in shared clusters, so each snapshot costs as much time as its disk. The form
`snapshot in a qcow2` failed before. A model testing that fix measured 15 s for 100 snapshots, and a made-up image with 4,000 was refused as unpacking
to too much. To skip shared clusters would miss such an archive, so the cost stays, and the manual states the limit.

**Fragments, tried.** A decoder could look for a deflate block in the later fragment, and start there. In 200 trials with a block that began just before
the key, it saw the key 91 times: in the others, some digits referred to the unknown earlier bytes. It would have to try every bit of an image, and
xz cannot be resumed at all. Refusing each stream that breaks off would refuse any image with a fragmented or half-overwritten archive. What is left is a reader
for each file system, which was not built.
