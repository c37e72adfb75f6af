# A cut-off camp vouched for itself

- **Found by** models testing the fleet's view.
- **How it showed.** Two first contacts in one camp gave a go for an old version if their site was spelt in two ways, or one had no label. And `status` said "in touch" for good once a machine there had published anything.
- **Cause.** Any two unequal labels were two sites. And one distance answered two questions: where news of peers should go, and whether news of versions can come.
- **Fix.** Both contacts need a label, and those must differ by more than spelling. A bearing now also gives the distances to sources, and a peer is in touch if those cover all its bundles.
- **Test.** `tests/system/test_cut_off_camps.py`, and `LastWord` in `tests/census/parting_test.cpp`. The case with a neighbour of 0.3.0 was checked only with a tester's script.
- **Cost.** A first contact with no `--site` does not vouch while another is silent. There is a new capability, and a few bytes in the bearings of a fleet with several publishers. While the first contacts are off, a bundle that has changed hands leaves all machines out of touch, as `fleet` said already.
- **What failed.** We first made such a publisher no anchor. Bad news of a laptop then no longer reached it, which gave a false go. Making it one again held `--exit-when-complete` up for two minutes, since a peer behind it said that it was still learning. And one neighbour of 0.3.0 echoed the camp's own anchor as a source of all.
- **Left.** See `bug-late-in-touch-by-hearsay.md`.
