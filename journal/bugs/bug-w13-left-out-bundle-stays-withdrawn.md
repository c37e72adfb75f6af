# A bundle that `--only` left out outlived its withdrawal

- **Found by** a model testing the installer, and a model testing two publishers.
- **How it showed.** A laptop that had lost its state folder kept it. So did its publisher, which also exported it. Both got a go.
- **Cause.** The store compared a withdrawal only with the ledgers that it was keeping back.
- **Fix.** It now compares with every ledger, and with the homes in the output folder. The report treats a left-out version as gone once a later head replaces it.
- **Test.** `tests/system/test_changed_choice.py`.
- **Cost.** With `--only`, a start lists the output folder. Files that have no ledger are named, and wait for a person.
