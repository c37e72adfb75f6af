# A relay or a broadcast did not count as a way to get the last whole version

**Found by** a model testing the core. While nobody had version 2, a deleted file of version 1 never came back through a relay or from a broadcast. A listener with nothing ignored nine copies of version 1.

**Cause.** The choice of a target knew of relays only for a fall back, and of broadcasts not at all.

**Fix.** One function says whether a version is being passed on, by either means, and both the fall back and the repair ask it. The finder's three cases take 9, 9 and 22 s.

**What failed.** Announcements were ignored once their key was known, so a broadcast seemed to end at once. Remembering one for 10 s then kept listeners on a version that had been corrected, which an existing test caught. It is 3 s.

**Cost.** A listener opens every announcement, up to ten a second.

**Test.** `PassedOnVersions.*`.
