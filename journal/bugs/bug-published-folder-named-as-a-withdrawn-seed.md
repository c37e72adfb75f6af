# A publisher was told to delete the folder of another bundle

- **Found by** a model testing the fix of withdrawn seeds. No release had it.
- **How it showed.** Its `seed-from` was the folder that it had published, as where all machines share one `kestrel.toml`. A withdrawal of another bundle then named that folder, and prevented a go.
- **Cause.** A published version never looks at the seeds, so that one was known as no bundle's.
- **Fix.** A folder that another bundle was published from counts as that bundle's.
- **Test.** `tests/system/test_withdrawn_seeds.py`.
