# A fleet waited for ever for a patch that nobody had

**Found by** a model tracing fresh fault seeds: 5068 of `--only going_back,failed_writes`.

**Cause.** A patch was given up after 10 s in a row in which the version itself was on offer. The only holder was each peer's neighbour for 5 s at a time.

**Fix.** Those spells add up.

**Cost.** None seen.

**Test.** `LostPatch.IsGivenUpThoughTheHolderIsThereOnlyInSpells`.
