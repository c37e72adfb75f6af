# A restored laptop is credited with its old copy if its only keeper leaves (open)

**Found by** a model testing [the fix for a brief visit](bug-a-brief-visit-ended-a-watch-for-good.md).

**How it showed.** Two laptops on the roster had verified a version, were restored to the one before, and told only one keeper. That died half a second after it joined a count. After 42 s there was a go.

**Cause.** A card that is ready, but with an older version, counts as good news, and a count waits only so long for good news. Before that fix a fresh count gave the same go, and this one never ended.

**Not tried,** and it has no test. A mention could carry the versions' height, so that the watcher would wait for a card that is behind.
