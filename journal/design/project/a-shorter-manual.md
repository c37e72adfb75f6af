# What the manual leaves out, and what the package lacked

**The problem.** The README and `docs/` had 32,100 words, for a goal of 25,000. Of those, 10,800 specify formats and cannot go.

| Option | Verdict |
|---|---|
| Say the same in fewer words | Rejected. That is how the earlier riddles were made |
| Move the formats out of `docs/` | Rejected. It changes the count and nothing else |
| **Leave out what a message, `--help` or a header already says** | Chosen. The guide went from 9,500 words to 6,400, and the pages on internals from 4,000 to 2,700 |

**The goal was missed** by about a twentieth. The changelog went from 4,700 words to 2,100 by a like rule: a refusal that explains itself is no upgrade step.

**What that got wrong.** A model that deployed from the shortened guide stumbled where a message came too late to help. `key replace` needs `--old` once
there are two keys, and that sentence had been cut. It is back. The tests run each command that the manual shows, but in a fleet with one key.

**The package** had not been built since Boost, Libgcrypt and BLAKE3 came in. It built unchanged, as did the static programs. The main job passed in a
minimal Debian root from the package, from a clone by URL and from the stick, and the service passed under systemd in an emulated machine. Two things were wrong:

- No library's notice was installed, though BLAKE3, zstd, zlib, CLI11 and others are compiled in. The build now installs Debian's own `copyright` file of
  each library in `scripts/packages.txt`, so there is no second list to keep.
- The test of an installation still expected `--lis` to complete to one option. CI does not run it, so nobody had seen it fail.

Kestrel itself has no licence file. That is for its owners to choose.
