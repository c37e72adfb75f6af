# Machines that a thief had revoked shut each other out after `key replace`

**Found by** reading [the fix that made them uphold revocations](bug-new-revoked-machine-drops-other-revocations.md), which caused it.

**How it showed.** A thief revoked a whole camp, out of the replacement's hearing. Afterwards its machines gave each other nothing until `admit`.

**Cause.** A machine upheld every revocation of the old key but its own, though the entry often shows that it is a thief's.

**Fix.** It upholds only an entry that the operator can have signed. The operator revokes only lost machines, so one that names this machine is a thief's, or else this machine is in a thief's hands.
Every release revokes with a policy, so an entry that is none is a thief's too.

**Test.** `test_machines_that_a_thief_has_revoked_together_serve_each_other_after_the_replacement`. The `stolen_key` fault no longer has the `admit` that it had gained.
It passes because its thief signs no policy, so it says nothing of a thief who runs `kestrel revoke`.

**Cost.** A machine that the operator revokes by mistake, in one command with a lost laptop, treats that laptop as do machines that never heard.

**What failed.** A model testing the fix had a command hear of the replacement before the peer did. That looked for its own passing identity in the entry, and now looks for its machine's.

**Still open.** A thief's `revoke` that does not name the machine is upheld there, and `test_open_keys.py` shows it. No rule can end that without the leak.
Let the office revoke a laptop and then be stolen, or be stolen and then revoke it. The same key on the same machine signs the same bytes, and nothing has a trusted date.
So neither a signature of the signing machine nor a list of what the replacement had heard tells the two apart.
