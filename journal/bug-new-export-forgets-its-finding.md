# `export` forgot damage that it had found

- **Found by** a model reading the code, and then shown with the real program.
- **How it showed.** With the peer stopped, `export` failed on an edited file, and `status` still said complete.
- **Cause.** It told only a running peer.
- **Fix.** It leaves the same mark as `verify`, unless the whole copy is away or closed to that user.
- **Test.** `test_a_copy_that_an_export_finds_to_differ_stops_counting_though_no_peer_runs`.
- **Cost.** Whoever puts the file right by hand must run `verify` or the peer before the next export.
