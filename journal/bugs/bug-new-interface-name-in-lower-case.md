# An interface whose name has capitals could not be named

**Found by** a model testing the network and seeds. `--peer fe80::1%enP4p65s0` was refused, though the interface existed. So was `--listen`.

**Cause.** Addresses were put in lower case as a whole, and the kernel's names of interfaces are case-sensitive.

**Fix.** An address that names an interface is taken as typed, if that interface exists. Otherwise it is put in lower case as before, so `%ETH0` still works.

**Test.** `test_an_interfaces_name_may_have_capitals`, which fails on the old code for both options.
