# A restored state folder showed the thief's version again

- **Found by** a model testing the replacement of keys.
- **How it showed.** A laptop that had hidden the version got its state folder back from an older backup. While cut off, it showed those files.
- **Cause.** Only the state folder knew of the replacement.
- **Fix.** The peer keeps the signed rules beside its trace in `~/.local/state/kestrel-used`, and gives them back to the state folder at its start.
- **Test.** `tests/system/test_lasting_replacements.py`.
- **Cost.** One small file. A restore of the whole home, or to another path, still forgets the replacement.
