# A withdrawal trusted times across a power cut

- **Found by:** a model testing the store.
- **How it showed:** By reading.
- **Cause:** Its bookmark knew nothing of mountings.
- **Fix:** It follows the check's rule, with the same exception after two short runs, where such an edit can still be deleted.
- **Test:** `broken_runs_test.cpp`.
- **Cost:** Up to two more runs.
