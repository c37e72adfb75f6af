# Readings of any age counted after a clean stop

- **Found by:** a model reading the project's own records.
- **How it showed:** By reading, and then in the simulator: `complete` and a go stood over decay, or over a write whose
  times a power cut had lost.
- **Cause:** The bookmark had no age, and knew nothing of power cuts.
- **Fix:** It counts for a day, and only under the same boot and mount.
- **Test:** `broken_runs_test.cpp`.
- **Cost:** A laptop that is switched on does not count until it has read every byte, as in 38c7834. One with short runs
  loses one of them.
- **Still open:** If two runs in a row are too short, readings are kept whatever their age. Such a laptop can either
  believe old readings or never finish. Before Linux 6.8 a new mount may get the ID of the last one.
- **Why no program can do both:** Take the run that reports `complete`. It is too short to read everything, so some
  segment was last read before the machine was off. A second laptop differs only by decay there meanwhile. Each call of
  that run gives both the same answer, so either both report `complete`, or the sound one never does.
