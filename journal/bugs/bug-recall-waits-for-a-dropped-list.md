# An update stalled for good after it lost a segment that planning had found

- **Found by:** `kestrel-faults --seed 50111`, as a breach of the fourth promise.
- **How it showed:** A staged version lost one segment to an edit, and then showed "checking" for 900 s. A later version waited behind it.
- **Cause:** The store answers a recall only once the segment's list of chunks is there. The node drops the lists of held segments when a patch
  is taken, so the store stops waiting for a list when its segment becomes held. A segment that was found during planning became held before
  its list was wanted, and so missed that step. After its loss, the recall waited for a list that nobody fetched.
- **Fix:** `Salvage::start` applies the same step to the segments that are held already.
- **Wrong guess:** That the version was still deferred to its patch. A trace showed that the deferral had ended, and that one recall had no answer.
- **Test:** `OnceFailedSeed.KeepsThePromises` runs that seed.
