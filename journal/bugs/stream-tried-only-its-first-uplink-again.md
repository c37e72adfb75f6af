# A stream tried only its first uplink again, and did that past a VPN

**Found by** a model testing the clients.

**How it showed.** With the first of two free uplinks dead, a stream stayed on the phone after the second came back. A stream on a second uplink was cut for 16 s after five minutes. And a lane that was trying an uplink went on dialling there after a VPN had come up.

**Cause.** [The earlier fix](stream-stayed-on-a-metered-uplink.md) tried only the first choice, kept the timer that it had made needless, and spared its tries when the routes changed.

**Fix.** Every better course is tried, the timer applies only to a stream that is not in use, and a try is closed like any other lane.

**Test.** `test_also_if_an_earlier_free_one_stays_dead` and `test_a_lane_that_tries_another_uplink_ends_when_a_vpn_comes`. The cut has no test, since it takes five minutes.
