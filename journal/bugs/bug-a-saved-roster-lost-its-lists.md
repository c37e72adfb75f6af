# A saved roster lost its lists, and with them a pushed version

**Found by** reading, as a known issue, and then shown with real peers by the model that fixed it. **Partly open.**

**How it showed.** In a fleet of 41 bundles, a version was pushed to a laptop in a cut-off camp, and a desk counted that laptop. Later, with the laptop off, the desk gave the office a go for the version before. With two bundles it gave none.

**Cause.** The laptop's card had no room for that version, and named only the hash of its list. The desk had read the list, but saved only the card. The office had published since, so the unread list was the lower, and was passed over.

**Fix.** A watcher saves the lists that its cards name, as keepers do. They go to `lists-FINGERPRINT` beside its roster.

**What is left.** The go still misses the version if that list is lost, or if the card got through and the list never did. Three ways to close that were weighed, and none was built.

- Any unread list could prevent a go. A laptop that was switched off while it caught up would then prevent that of every other site, and so would each retired one whose card an earlier release has kept.
- A card could list its latest versions first. Heads have no dates, and a peer does not record the order in which they came.
- Whoever takes a push could treat the version as its own publication. That needs a new record in the store, and is the one to try.

**Tests.** `test_a_pushed_version_prevents_a_go_among_many_bundles`, whose second case is an expected failure.
