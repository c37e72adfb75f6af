# A broadcast ignored the MTU of its route

**Found by** a model testing [the slicing of broadcasts](broadcast-was-sliced-though-it-fitted.md). With `mtu 1300` on the group's route, every packet went in fragments, and a listener behind a filter for those got nothing.

**Cause.** The sender asked only its interface, and the kernel goes by the route.

**Fix.** It asks for the route by that interface.

**Test.** `test_a_broadcast_fits_a_narrow_link_with_no_fragment`.
