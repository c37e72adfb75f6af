# Two machines that named only each other counted as cut off

**Found by** an earlier round of testing. It was a known issue.

**How it showed.** Once a second publisher had gone, neither of the two gave a go.

**Cause.** Neither could tell that the other had [nobody further to ask](../design/fleet/two-first-contacts-that-name-each-other.md).

**Fix.** A bearing says so in one bit. A peer that both sends and gets it is an anchor, for as long as that connection answers. A name that has no address yet, or a URL, counts as somebody further.

**Test.** `test_a_pair_of_first_contacts_is_in_touch_without_a_colleague`, which also takes the go away when one of them names a third that is off.

**Cost.** A bit of wire 5.
