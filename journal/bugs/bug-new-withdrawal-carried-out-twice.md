# An old withdrawal moved a user's own folder aside

**Found by** a model testing the store. Long after a withdrawal, the user kept a folder under that name. The peer ran once without its
drive, and at the next start it moved the folder to `_aside`.

**Cause.** The ledger's `complete` also stood for "has been carried out", and any problem clears it.

**Fix.** A withdrawal's ledger gets its path when it has been carried out, and keeps it. The removal goes by that.

**Test.** `Drives.AnOldWithdrawalIsNotCarriedOutAgainOnAUsersFolder`, which fails without the fix.
