# `export` forgot damage that it had found

- **Found by** a model reading the code, and then shown with the real program.
- **How it showed.** With the peer stopped, `export` failed on an edited file, and `status` still said complete.
- **Cause.** It told only a running peer.
- **Fix.** It leaves the same mark as `verify`.
- **Test.** `test_a_copy_that_an_export_finds_to_differ_stops_counting_though_no_peer_runs`.
- **Cost.** Whoever puts the file right by hand must run `verify` or the peer before the next export.
- **What failed.** A missing file counted too at first. A model testing that had the published drive out, and its bare mount point passed for damage. Now only wrong bytes count.
