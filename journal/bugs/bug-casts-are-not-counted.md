# Casts were neither counted nor held

- **Found by:** a model testing uplinks and metering.
- **How it showed:** A broadcaster sent 25 MB, and laptops took 12 MB each, on allowances of 2.
- **Cause:** Only unicast was counted.
- **Fix:** `Tolls` counts and stops routed casts, by the interface that sends or hears them.
- **Test:** `test_a_broadcast_counts_at_either_end`.
- **Cost:** A listener outside its hours drops a broadcast's data.
