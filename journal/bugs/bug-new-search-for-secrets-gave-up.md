# A search for secrets that gave up counted as clean

**Found by** a model testing the operator's tools. The key was signed behind 2 GB of blank image, in a 7z in a tar, under `zstd --long=30`,
and as wrapped base64 in YAML and JSON.

**Cause.** The search had two answers, so a limit or a decoder's failure meant "not found". Spaces and `\n` broke a copy in two.

**Fix.** The search has a third answer, on which `publish` refuses: at 16 layers, at 100,000 times the file's size, or at a method that
libarchive lacks. Zstd is decoded with any window, a nested 7z is held in memory, and a compressed stream inside a packed image is followed
to its end. Spaces and escapes may lie within a copy. The cost: a zip with Deflate64, or a nested 7z of over 256 MiB, must be packed again,
and text takes longer to search.

**Inside a packed disk image,** only 4 MiB of a zip or 7z were read, and a lacking method was passed over in any archive that was only guessed
at, since noise looks like that. Now a window on the stream lets every reader run as far as it needs. The zip reader takes one member, and the
next is found by its own header. A 7z is held whole, by the size in its header. A guess must pass the 7z header's checksum, or have a defined zip
method and a name. So the excuse for guesses is deleted, and one rule is left: what is an archive and cannot be searched is refused.

**Zlib streams,** as in a PDF or a git repository, are searched too. Their two first bytes occur every 16 kB in noise, but such a try fails within
a few bytes. One dry run each on a busy machine took 1.0 s against 1.1 s for 300 MB of noise, and 0.8 s against 0.7 s for `/usr/share/doc`.

**Tests.** `tests/system/test_secrets.py`.
