# A withdrawal forgot a former folder whose copy was damaged

- **Found by:** a model testing clients and connectors.
- **How it showed:** The view said WITHDRAWN while the former `OUT/NAME` still showed the files.
- **Cause:** A move noted the former place only if some segment there was sound. One deleted file spoils a small bundle's only segment.
- **Fix:** It is noted whenever the ledger has a tree, by the same rule that the withdrawal uses.
- **Test:** `test_a_former_folder_is_cleared_though_nothing_sound_was_left_to_copy`.
- **Cost:** None. A folder that was forgotten before this fix stays forgotten.
