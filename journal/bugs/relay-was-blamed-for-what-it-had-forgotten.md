# A relay was named as a culprit for segments that it had forgotten

**Found by** mixed seed 122201 of the fault suite.

**Cause.** A laptop's picture of a relay's segments stayed the same for 10 s, and each refusal counted as a broken offer. Why the news lagged was not traced.

**Fix.** A relay's refusals still make it rest, and no longer count towards naming it. Its silence does.

**Test.** `Fetching.NamesAHolderThatKeepsRefusingWhatItOffersButNoRelay`.
