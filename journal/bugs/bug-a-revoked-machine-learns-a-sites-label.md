# A revoked machine learns a site's label (open)

**Found by** a model reading the code. The real program's reply to a revoked machine does grow with the label.

**Cause.** Both messages of the handshake carry the label, and the fleet's secret opens them.

**Why it stays.** To leave it out of the reply is a few lines, and gains nothing: a member dials before it knows who will answer, so a beacon or an old address draws the label too. The label would have to follow
the admission. But the callee sorts callers into sites, and defers them, by that first message, and the allowance goes by it from the first packet. That change was not tried.

**Expected to fail:** the last of `test_open_keys.py`.
