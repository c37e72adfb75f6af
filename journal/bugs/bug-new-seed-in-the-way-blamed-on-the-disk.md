# A seed in the way of an update was blamed on the disk

A model testing the operator's tools gave `OUT/NAME` as a seed, and published an update. The peer rightly refused to install
over the seed and said why, but then logged "the disk reports errors", for which the manual advised a new disk.

**Cause.** One phase stands for every refusal of the store but a full disk, and its sentence named only one cause.

**Fix.** The sentence now says that the version cannot be stored or installed, and points to the line with the cause. The
state in `kestrel fleet` is still `disk_error`, which programs read, and whose advice is to read the log.

**Test.** `test_a_seed_in_the_way_of_an_update_is_not_blamed_on_the_disk`.

**Still open.** That state names a wrong cause. A fix needs a new phase and state for the store's `bad_input` refusals, and has not been tried.
`test_a_seed_in_the_way_is_not_shown_as_a_disk_error` is expected to fail.
