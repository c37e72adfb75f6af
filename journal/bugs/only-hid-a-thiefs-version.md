# `only` hid a thief's version from the go

**Found by** a model testing settings. A laptop installed the version of a thief, `only` dropped that bundle, and the laptop went off. After `key replace` it had a GO.

**Cause.** A card names a dropped bundle, but not who signed the copy.

**Fix.** With such names, the card says how many replacements its machine has heard of. One that has missed any is `untrusted`.

**Test.** `tests/verdict/unread_test.cpp`.

**Cost.** After a replacement, a machine with a dropped bundle must be on once, even if that copy is honest.
