# A crowd's questions over TCP silenced a source with a small `--up`

**Found by** the project's own test, `test_a_crowd_does_not_use_up_a_small_cap_with_its_questions`, before the release. None of 40 laptops finished, on each of eight seeds.

**Cause.** To hold `--up` over TCP, each datagram that came by a stream was charged for its acknowledgment. Laptops that hear little turn to TCP and ask again, and the source cannot stop them. Their
questions alone then took its whole cap, so it answered nobody.

**Fix.** Only data is charged so, since the peer has asked for that and can ask for less.

**Cost.** What the kernel sends to acknowledge others' control messages is outside the cap, as it was in 0.4.0.
