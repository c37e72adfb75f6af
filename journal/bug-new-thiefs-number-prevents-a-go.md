# A thief's high number on a machine that was off prevented a go

- **Found by** a model testing keys.
- **How it showed.** After `key replace` and a new version, `fleet` said no go for a roster without that machine.
- **Cause.** A card did not name its versions' signers, so a dropped version looked like a sound later one.
- **Fix.** Cards name them. The watcher passes over a version of a replaced key once that bundle has been published for all.
- **Test.** `tests/system/test_old_cards.py`.
- **Cost.** 7 bytes a card, or up to about 110 with several keys. The alarm stays for a card of an earlier release, and for one with several signers and over 12 heads.
- **What lost.** One list of signers for the whole card told nothing in a fleet with a second key.
