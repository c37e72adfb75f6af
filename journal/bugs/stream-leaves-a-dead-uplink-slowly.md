# A stream leaves a dead uplink slowly (open)

**Found by** a model testing the clients.

**How it shows.** Data comes again after 27 to 42 s, and by UDP after 4 s. Behind a proxy that hangs, it took 182 s.

**Cause.** Only the lanes' own timeouts move a stream: 12 s with data unacknowledged or 150 s of silence, and then 10 to 20 s of failed dials. A proxy's machine acknowledges everything.

**Fix.** None was tried. The link knows much sooner that nobody answers, and could tell the stream.

**Test.** `test_a_stream_leaves_a_dead_uplink_before_its_lanes_have_timed_out`, which is expected to fail. The proxy has none.
