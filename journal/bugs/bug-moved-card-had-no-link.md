# A card had no link while a later version was awaited

**Found by** a model testing the store's fixes. The exFAT card came from a machine with another links folder, to a laptop that was cut off.

**Cause.** Only a switch moved the link of a wanted bundle, and the awaited version never came to one.

**Fix.** A link that lies in another links folder is mended for every bundle.

**Test.** `test_another_machines_card_gets_its_link_while_a_later_version_is_awaited`.
