# A push undid a withdrawal or a rollback with an older build

**Found by** a model testing pushes.

**Cause.** A withdrawal or a rollback named only the last content, or two. Its signer often knows no other.

**Fix.** Each head names up to eight different contents before it. A withdrawal takes back all of those, and a rollback the ones that came after its own.
That replaces two fields and their cases. Corrected files are signed as before.

**Test.** `test_push.py::test_nor_those_of_the_build_before_the_last`, and the one after it.

**Cost.** Up to 34 bytes in a head. After a withdrawal, an earlier build goes out again only by a `publish` without `--push`.

**Still open.** Files that are hashed or packed otherwise, a ninth build, and what an earlier release signed before its last version.
