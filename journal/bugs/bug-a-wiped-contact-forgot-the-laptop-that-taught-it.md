# A wiped first contact forgot the laptop that had taught it

**Found by** a model testing the fix in bug-a-wiped-contact-echoed-the-peer-beside-a-push.md. No release had it.

**How it showed.** The laptop's peer stopped, and somebody pushed from its state folder. From then on every server's push was refused, until another laptop came.

**Cause.** The contact struck a visitor off the machines that it had met, and a push has the identity of its state folder.

**Fix.** It keeps those that it had met when it learnt its first head.

**Test.** `test_push.py::test_a_wiped_one_remembers_a_laptop_that_has_since_tried_to_push`. No cost was seen.

**Not chosen.** To undo only what the visitor's own connection had added would count a visitor whose first connection ended before it asked.
