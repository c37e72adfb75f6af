# A withdrawal asked for another bundle's seed to be deleted

**Found by** a model that tested the naming of withdrawn seeds. The machine got no go, and was told to delete its only copy of a standing bundle.

**Cause.** The seed had the same files under another name, or a large file of the same name and size. Only the withdrawn name's ledgers could excuse it.

**Fix.** A seed that is a proven copy of a standing version of another bundle is not named.

**Test.** `tests/system/test_withdrawn_seeds.py`.
