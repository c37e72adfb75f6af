# Bug 9: an export ruins a sound one

**Found by** a model testing publishing and sticks.

**How it showed.** An export over one of 0.1.0 failed half way, and the stick no longer imported. A second export, started by mistake
and stopped, spoilt the first, which still exited with 0. An export of a later format was written over.

**Cause.** Export always wrote in place. That is harmless only under the same key, and it drew a new key whenever it could not take one
from the label. Nothing locked the folder.

**Fix.** `release::Berth` decides where a version goes. It locks the name. It writes in place only under the same key, or where the label is
missing or damaged. It refuses any label that it cannot understand or read, and replaces an export in the clear by way of a new folder, which
has a name that import takes at every moment. A label whose checksum is right once its format byte is 2 is damaged, and not of a later format,
so it can still be mended.

**Tests.** `tests/release/export_test.cpp`, with a power cut at every step of the replacement.

**Cost.** Replacing an export of 0.1.0 needs room for two. One of 0.1.0 whose head is malformed must be removed by hand.

**Left.** On a share with no locks, two exports still do not see each other.
