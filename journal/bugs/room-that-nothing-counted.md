# Room that nothing counted kept a version out

**Found by** mixed seeds 120046 and 123687 of the fault suite.

| Room | Cause | Fix | Test in `Rooms` |
|---|---|---|---|
| Blocks that a power cut had spoilt | They were freed only if the version had not fitted since the start. A more urgent bundle took the room later | They go at the first lack of room | `WhatAPowerCutHasSpoiltGivesItsRoomThoughTheVersionHasFittedSince` |
| A file that two unfinished versions share | Each tree was measured alone, where a file with two names frees nothing | They are measured together | `AFileThatTwoUnfinishedVersionsShareGoesWithBoth` |

**Wrong guess.** The second was first taken for a measure that pruning had made stale.

In seed 124767 an installed bundle went on offering 8 kB that had long gone. Saved patches go only after all cheaper offers, so they stayed. The offer now ends with the reservation. Only that seed is pinned.
