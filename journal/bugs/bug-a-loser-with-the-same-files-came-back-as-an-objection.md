# A version that had lost to the same files came back as an objection

**Found by** a model that checked recorded histories of two publishers and a build server.

**How it showed.** Two machines signed the same files apart, which rightly cost no go. Later versions followed. Then a laptop returned that still had the loser,
or a peer restarted that had saved a protest for it. It said that the fleet had ignored a publication, and prevented the go until somebody published again.

**Cause.** Only the loser's own signer told the fleet that it had met the same files, so that the next head could name it. A build server is gone by then.
And a signer that had since published those files again told only of that repeat.

**Fix.** Every peer that sees a version lose to the same files says so. They all make the same repeat, so it counts once.

**Test.** `test_ignored_publications.py::test_a_loser_with_the_winners_files_is_no_objection_when_its_holder_returns_after_a_later_version`.

**Cost.** The loser takes one of a head's 24 places for handovers.

**What is left.** If no peer meets both versions before the next is signed, nothing shows that they had the same files, and the objection stands.
