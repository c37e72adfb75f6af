# A relay that had just started confirmed an old version

**Found by** a model testing exit codes.

**How it showed.** The publisher and a relay were both first contacts. The relay and a laptop started together, and the publisher's link faded for 2 s. The
laptop exited with 0 on the old version.

**Cause.** A first contact is a source from its first instant, and waited only for other first contacts that were already connected.

**Fix.** For 15 s after its start, a peer that is no publisher confirms nothing while one of its first contacts is not connected. After that it is believed,
as a first contact is meant to be while the publisher is off.

**Test.** `test_a_first_contact_that_has_just_started_confirms_nothing_before_it_has_tried_the_others` failed before, and the finder's script passes.

**Cost.** With the publisher off, a laptop's exit can come up to 15 s later.
