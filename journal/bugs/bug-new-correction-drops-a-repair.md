# A correction threw away what a repair had fetched

**Found by** a model testing the core.

**How it showed.** A laptop had fetched 47 MB of a deleted file again when 100 bytes were corrected. It began from zero, with no event.

**Cause.** A repair's staged tree was removed as soon as another version became the target.

**Fix.** That tree stays until the later version has every segment, and serves it as any unfinished version does, also where only one copy fits.

**Test.** `CorrectionsInARepair.*`.

**Cost.** The tree keeps its room for longer, unless that is needed.
