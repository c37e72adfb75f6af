# An old withdrawal prevented a go after `key replace`

- **Found by** a model checking a fleet's record, and by a mixed test.
- **How it showed.** A laptop whose `--only` left a bundle out stayed `untrusted` for good, whatever was published.
- **Cause.** It still reported a withdrawal of that bundle, by the old key. It takes no later version, so none took that one's place.
- **Fix.** An untrusted head of a bundle that is left out counts only while it stands. A withdrawal that has been carried out is not reported as a copy that was dropped.
- **Test.** `test_an_old_withdrawal_of_a_bundle_that_is_left_out_prevents_no_go` in `tests/system/test_untrusted_versions.py`.
- **Cost.** None known.
