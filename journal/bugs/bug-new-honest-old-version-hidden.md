# `key replace` hid an honest version of an earlier release

- **Found by** a model testing keys. Our fix that hides untrusted versions caused it.
- **How it showed.** A laptop that was two versions behind lost `OUT/NAME` until its update was whole.
- **Cause.** Earlier releases kept no list of what they had signed, so the replacement could not name that version.
- **Fix.** The publisher's own heads name 32 ancestors by four bytes each. If the bundle has never changed hands, the replacement lists those marks, and such a version keeps its name. It stays untrusted: nobody fetches or runs it, and it gives no go.
- **Test.** `test_a_laptop_that_is_far_behind_keeps_only_files_that_the_office_signed`, also with a thief's version that the office has published over.
- **Cost.** Up to 1 KiB for each such head in the trust records. A thief who tries some hundred million signatures can match a mark. A laptop that is that far behind and took the forgery then shows it until its update, as 0.3.0 did with any version.
- **What would not do.** To make those versions valid would let that forgery spread and run.
- **Still open.** Those four bytes are all that the publisher has left of the honest version, and a thief can copy every other field. So nothing tells the two apart, and to hide both would bring this bug back. `Records.AreKnownToTakeAForgeryWithTheMarkOfAForebearForIt` expects the failure.
