# A first `--number` replaced a colleague's fix under a go

**Found by** a model testing two publishers.

**How it showed.** A branch sent a fix and went off. The office, which had not seen it, published with `--number`. No machine objected.

**Cause.** That option was taken as consent to lose any unseen version, since the manual tells a restored publisher to use it.

**Fix.** It is consent only for a version with the same key, and with no handover that the winner lacks. Any other draws the ordinary protest.

**Test.** `test_a_first_number_does_not_pass_a_colleagues_fix_unnoticed`.

**Cost.** A blank publisher of a bundle that has changed hands must publish once more.

**Still open.** A version that never left its publisher, which is off, has no witness: every running machine holds what it would hold had it never been signed. The publisher objects when it is back.
Nor can the heads tell two machines with one key apart if they took over from the same version, or if one is blank and the other signed all before. `test_open_rollbacks.py` shows the first.
