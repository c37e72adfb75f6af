# Three versions that a verdict did not count

- **Found by** a model testing the fleet's view.
- **How it showed.** There was a go for v1 on a publisher that had signed v2 and then a trial with its peer stopped. There was one for a laptop that was off, and had heard only of the first of two withdrawals of a name. And a publisher whose share hung went on confirming v1 after it had signed v2.
- **Cause.** `fleet` read only the newest head of each bundle. Any withdrawal passed for any other. A peer doubted its list only if a ledger was lost, and even then still called itself a source.
- **Fix.** `fleet` reads all the heads that stand. A withdrawal is a version like any other. A peer vouches for nothing while its list lacks something that was signed there.
- **Test.** Two in `tests/system/test_old_cards.py`, and `test_hung_publisher.py`.
- **Cost.** A machine that is off counts after a second withdrawal only once it has been on again.
