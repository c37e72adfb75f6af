# An update with no patch began from zero at each restart

**Found by** a model testing the core. A laptop nine versions behind, on for 20 s at a time on a thin link, never saved a byte.

**Cause.** Such an update first fetches its lists of chunks, which were kept only in memory.

**Fix.** They are appended to a file beside the index, within the room that the packet log may take, and synced within a second. The finder's eight short runs now save 24 MB.

**What failed.** The first try read them back under their full hashes. Lists are named by short ones, so none was found.

**Cost.** Up to 0.3% of the bundle in the state folder during an update. Earlier releases ignore the file.

**Test.** `ListsOfChunks.AreFetchedOnceHoweverOftenThePeerIsStopped`.
