# A withdrawal trusted times across a power cut

- **Found by:** a model testing the store.
- **How it showed:** By reading.
- **Cause:** Its bookmark knew nothing of mountings.
- **First fix:** It followed the check's rule, with the same exception after two short runs. Such an edit was then still deleted.
- **Fix:** A reading outlasts a power cut only if no program could reach the file meanwhile. From its second run on, a
  withdrawal takes the name from each file that it has partly read, and gives it back if the rest differs.
- **Rejected:** Cutting off each part as it passes would have left an edited file in pieces.
- **Test:** `broken_runs_test.cpp`.
- **Cost:** One more run. Between runs, such a file lies beside its tree under another name.
