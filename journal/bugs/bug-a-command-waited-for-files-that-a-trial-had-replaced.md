# A command waited for ever for files that a trial had replaced

**Found by** a model testing hooks.

**How it showed.** A publisher's command for one version was running, or had failed once, when the folder was edited and published as a trial for others. The command then waited for a whole copy of the first version, and the fleet got no go.

**Cause.** The version in hand stood in for the trial, though its files had gone.

**Fix.** Only a version that is still whole does so. Otherwise the command runs on the trial, as it already did after a restart.

**Test.** The last of `tests/system/test_trials.py`. **Cost.** A passing failure to read the earlier version also makes the command run on the trial.
