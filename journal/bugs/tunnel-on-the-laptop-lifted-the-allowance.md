# A tunnel on the laptop lifted the allowance

**Found by** a model testing the clients.

**How it showed.** With `stream` set to a forwarder on loopback, as `ssh -L` makes, 10.9 MB crossed a metered link that had an allowance of 2 MB.

**Cause.** Only a proxy on loopback was known to pass the stream on.

**Fix.** Every stream that is dialled on loopback is weighed by the default route.

**Test.** `test_an_allowance_holds_through_a_tunnel_on_the_laptop`.
