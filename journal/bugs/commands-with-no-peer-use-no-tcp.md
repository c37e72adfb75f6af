# With no peer on the machine, `fleet` and `revoke` use no TCP (open)

**Found by** a model testing the clients.

**How it shows.** On a network that blocks UDP they get no answer, and say so. They work once the machine's peer runs.

**Cause.** Their own endpoint has no streams, and reads neither `stream` nor `proxy`.

**Fix.** None was tried.

**Test.** `test_the_fleet_can_be_asked_by_tcp_alone`, which is expected to fail.
