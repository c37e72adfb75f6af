# A search for secrets that gave up counted as clean

**Found by** a model testing the operator's tools. The key was signed behind 2 GB of blank image, in a 7z in a tar, under `zstd --long=30`,
and as wrapped base64 in YAML and JSON.

**Cause.** The search had two answers, so a limit or a decoder's failure meant "not found". Spaces and `\n` broke a copy in two.

**Fix.** The search has a third answer, on which `publish` refuses: at 16 layers, at 100,000 times the file's size, or at a method that
libarchive lacks. Zstd is decoded with any window, a nested 7z is held in memory, and a compressed stream inside a packed image is followed
to its end. Spaces and escapes may lie within a copy. The cost: a zip with Deflate64, or a nested 7z of over 256 MiB, must be packed again,
and text takes longer to search. **Still open:** of a zip or 7z that lies in a disk image which is itself packed, only the first 4 MiB of
each member, or of the 7z, are sure to be read. The zip reader runs on past its archive, so on a stream that cannot go back it would hide
what follows. A method that is lacking is also passed over in an archive that was only guessed at inside other data, since random bytes look
like that.

**Tests.** `tests/system/test_secrets.py`, whose last test is expected to fail.
