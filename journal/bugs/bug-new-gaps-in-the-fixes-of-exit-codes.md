# Gaps in the fixes of a wrong exit code of 0

**Found by** a model testing the fixes for a copy that is lost while the peer leaves, and for a ledger that may not be read.

| How it showed | Cause | Fix |
|---|---|---|
| A `chmod` while the peer left gave 1, though the copy was found whole again. The first fix had brought this in | Any other phase than complete ended the success for good | The last word on that version counts |
| A publisher that could list neither its publications nor its last ledger confirmed the version before | A failed listing passed for an empty one, and a damaged record did not stop it from confirming | Every bundle's record is then asked for by name, and a damaged one confirms nothing |
| A copy that is removed in the peer's last 2 s still gives 0 | The peer looks every 2 s | None. Any last look leaves a moment after it, as `docs/guarantees.md` says. The manual's new sentence had promised more, and now says "found to be lost" |
| `status` says that there are no bundles if the only publication is lost before a peer has ever run | It does not yet know the publisher's key | **Open.** No fix was tried |

**What failed.** Asking by name alone ended the go, but the laptop still exited with 0.
The next tester found that a damaged record of a bundle with no version left then ended all confirming in silence, and that it had always allowed a go. It now counts as a lost publication.
**Still open:** `status` tells of it under another bundle, without its name. No fix was tried.

**Cost.** A first contact whose own record of a publication is damaged confirms nothing until that is published again or deleted.

**Tests.** `ACopyThatIsFoundWholeAgainWhileThePeerLeavesIsASuccess`, and `test_unread_ledger.py`.
