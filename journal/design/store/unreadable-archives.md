# Archives that cannot be read to their end

## The problem

The search for secrets assumed that what its decoders reject, nobody can read. A 7z in volumes that held `publisher.key`
was signed. Trials with 7-Zip 26, Info-ZIP and `split` found the same for gzip, bzip2, xz, zstd and qcow2 in pieces, for 7z and xz with
filters that the libraries lack, and for volumes inside a tar or a zip.

## Options

| Option | Outcome |
|---|---|
| Join volumes, and add the filters | Each new release of a packer opens another gap, and more parsers run beside the key |
| Refuse every failed decoding | Noise has a zlib signature every 16 KB, and disk images hold fragments. Most large files would be refused |
| Refuse once a decoder has given some output | Text that begins with `x^2` decodes, and bzip2 gives nothing before a whole block |
| Refuse when a header proves an archive, at a place where a file begins (chosen) | See below |

A file begins at the start of a published file, of an archive's member, and of a tar's member. The header must have a
checksum, or fixed and reserved bits that chance meets in about one file of 2^37 or fewer. Elsewhere only a method that Kestrel
lacks is a refusal, as before. RAR is recognised and refused, and has no reader. An archive with a password is refused too, since it
cannot be read either.

Of 24,082 gzip files of a Debian 12 system in one tar, and a sample of its packages and jars, none was refused.

## What failed

- Parallel packers write many streams in a row. An archive inside them then seemed cut short at the first seam, so the streams
  are now read as one. That also finds a key that used to pass.
- libarchive fails on an lz4 frame without blocks, which made a sound tar a refusal.
- libarchive skips a 7z filter that it does not know and reports only a wrong checksum, so that counts as unread.
- The fuzzer's first find was a zstd header that asks for a window of 2 GiB. `zstd --long=31` writes those, and the memory is
  touched only as it fills, so the limit went into the fuzzer.
