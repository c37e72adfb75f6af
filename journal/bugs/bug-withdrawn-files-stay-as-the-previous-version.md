# Withdrawn files stayed as the previous version

- **Found by** a model testing the operator's tools.
- **How it showed.** A laptop was off for a withdrawal and the next publication. It kept the withdrawn files, under a go.
- **Cause.** After `key replace`, numbers can begin again, so the floor was below the laptop's number. A publisher that has lost its records signs no floor at all.
- **Fix.** An untrusted version is withdrawn unless its own floor is as high, and any floor ends the patches from before a replacement. A version that the publisher passed over unseen, and does not name as an ancestor, is not kept as the previous one.
- **Test.** `tests/system/test_missed_withdrawals.py`.
- **Cost.** After such a publication, going back means fetching again. In a fleet that numbers by date, that also goes for a laptop that was over 32 versions behind.
