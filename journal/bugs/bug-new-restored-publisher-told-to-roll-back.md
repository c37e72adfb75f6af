# A restored publisher was told to publish its old version again

A model testing the operator's tools restored a publisher from a backup at version 1, while the fleet had its version 3. The
peer logged that version 3 "wins over the version 1 that was published here", and said to publish those files again. To obey
would have rolled the fleet back.

**Cause.** The remark came whenever a version from elsewhere outranked a published one, even one that was signed to replace it.

**Fix.** It is left out if the winner's ancestry names the published version. A winner that is so much later that its
ancestry no longer does still brings the remark.

**Test.** `test_a_restored_publisher_is_not_told_to_publish_again_what_it_has_replaced_itself`.
