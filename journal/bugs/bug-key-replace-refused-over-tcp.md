# `key replace` was refused on a publisher that has only TCP

- **Found by** a model testing the fix of [a cut-off camp](bug-key-replaced-in-a-cut-off-camp.md). No release had it.
- **How it showed.** The publisher's peer was in touch with the first contact, but the command said that none answers.
- **Cause.** The command itself has only UDP.
- **Fix.** A first contact also counts if the peer on this machine is connected to it.
- **Test.** `tests/system/test_lasting_replacements.py`.
