# A thief's high number on a machine that was off prevented a go

- **Found by** a model testing keys.
- **How it showed.** After `key replace` and a new version, `fleet` said no go for a roster without that machine.
- **Cause.** A card did not name its versions' signers, so a dropped version looked like a sound later one.
- **Fix.** Cards name them. The watcher passes over a version of a replaced key once that bundle has been published for all.
- **Test.** `tests/system/test_old_cards.py`.
- **Cost.** 7 bytes a card. With several keys it takes a bit for each key and head, and is left out past 128 bytes, which is about 470 heads of two keys.
- **What lost.** One list of signers for the whole card told nothing in a fleet with a second key. An entry for each head had room for only 12.
- **Left.** The alarm stays for a card of an earlier release. That has the same fields whether the stolen key or a sound one signed its version, and only the machine that is off has the head.
  To pass over it would give a go without the newest version. Its test, in `tests/verdict/go_test.cpp`, expects the failure.
