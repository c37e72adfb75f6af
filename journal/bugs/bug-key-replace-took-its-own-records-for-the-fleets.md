# `key replace` hid bundles that a new first contact had yet to hear of

**Found by** a model reading the code, and then shown on the real program.

**Cause.** It refused only if it knew no head at all, and counted those in its own state folder.

**Fix.** Only heads that a running peer has sent count.

**Test.** `test_replacing_with_all_in_view.py::test_a_bundle_that_this_machine_knows_does_not_end_that_wait`.

**Cost.** A publisher whose bundles have reached nobody needs `--drop '*'`, after the fleet's first hour. Its own versions stay valid.

**What no program can do.** If a peer that missed a bundle has taught the new first contact, the two send just what they would if that bundle did not exist. See bug-a-wiped-contact-echoed-the-peer-beside-a-push.md.
