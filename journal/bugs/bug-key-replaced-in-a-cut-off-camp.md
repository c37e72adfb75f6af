# `key replace` signed in a cut-off camp, if another laptop answered

- **Found by** a model testing the replacement of keys.
- **How it showed.** With the first contact out of reach, the command signed. A colleague's version that the camp had not heard of would be hidden for good.
- **Cause.** Any other machine counted as the fleet.
- **Fix.** If a first contact is silent, one on another machine must answer. `--peer` names one.
- **Test.** `tests/system/test_lasting_replacements.py`.
- **Cost.** If the only first contact is the stolen machine, the command needs `--peer`.
