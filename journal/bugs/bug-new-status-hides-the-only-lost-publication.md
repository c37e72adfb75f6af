# `status` said "No bundles yet." when the only publication was lost

**Found by** a model testing the go, which removed the records of a publisher's only version.

**Cause.** A lost publication was named only under a complete bundle.

**Fix.** If no bundle names it, it gets a line of its own, like a damaged record. `verify` and the peer's log are unchanged.

**Test.** `test_status_names_the_only_publication_if_it_is_lost`.
