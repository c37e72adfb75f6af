# A version that was fallen back on counted some packets twice

**Found by** the fault suite, on mixed seed 7.

**How it showed.** A laptop went from a version to a rollback with the same files, and then fell back on the first. That reported 33,398 saved bytes, but
a power cut left 28,928. Nothing was lost: the figure was too high.

**Cause.** `PacketLog::copy` knew a duplicate only as a whole record. The two logs had the same packets in records that were cut otherwise.

**Fix.** It leaves out each packet that the log has already.

**Test.** `Each/MixedSeed.EndsAsTheModelSays/7`.

**Cost.** Where both logs have packets of a segment, the heir reads its own once, and keeps 8 bytes for each until the copy ends.
