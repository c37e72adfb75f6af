# A push undid a withdrawal or a rollback with the same files in another packing

**Found by** a model testing pushes.

**How it showed.** With `--no-compress` on one side only, the push gave 0. So it did for a bundle that 0.3.1 had begun, and for the ninth build back.

**Cause.** A head named earlier contents by their hash, which covers the packed bytes. A withdrawal forgot that the bundle had SHA-256.

**Fix.** A head has a mark of its entries and plain segments, and later heads name it by that. A withdrawal keeps the hashing. A head names 32 contents, as it does ancestors.

**Test.** `test_misled_pushes.py`.

**Cost.** 6 bytes in a head, and up to 96 more after 32 builds. A bundle from before 0.4.0 keeps SHA-256 after a withdrawal. The simulator's publisher leaves the mark out, since it never pushes.

**Not chosen.** To build the files again in each packing needs no new field, but takes four readings when a correction is urgent, and misses another release of zstd.
A checksum of the whole stream would not depend on the segments' size either, but needs the bytes that `publish` skips as untouched.

**Still open.** The 33rd build, which is an expected failure there. A build from when the segments had another size. Files that an earlier release signed, if they are packed otherwise or were not its last.

**Why some bound stays.** A withdrawal's signer may know only the last head, and the server only the withdrawal. 1,000 bytes cannot tell every set of builds apart, so past some count
a push must pass an old build or refuse a corrected one. For the second, see design/fleet/a-push-needs-a-word-after-a-recall.md.

Supersedes: bug-a-push-sent-older-withdrawn-files-again.md, bug-push-undid-a-withdrawal-by-another-hash.md
