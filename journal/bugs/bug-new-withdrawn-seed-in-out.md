# A withdrawn seed at OUT/NAME got a go

**Found by** a model testing the operator's tools. A laptop was preloaded at `OUT/NAME`, with that path as `--seed-from`. After a withdrawal
the files stayed where programs read them, yet the peer printed `withdrawn`, `verify` gave 0 and the fleet said go.

**Cause.** The removal passed over a seed in silence, and the eviction looked only for versions that had been installed.

**Fix.** A seed is still never changed. The withdrawal is not carried out while one lies at `OUT/NAME`, and the peer says why. The eviction
now also knows a version that was served in place from there, whether as a seed or as a publication.

**Test.** `test_a_withdrawn_seed_under_the_bundles_name_is_not_called_gone` in `tests/system/test_withdrawn.py`, which fails without the fix.

**Cost.** Such a machine gives no go until the files are moved, even if they are a seed of another bundle.
