# A relay starved some of several equally urgent bundles

- **Found by:** a model testing a holder's memory with 110 laptops behind one relay. Release 0.4.0 had it too.
- **How it showed:** Of six bundles, three gained almost nothing for 50 s while others went on.
- **Cause:** Memory that came free was offered to versions in the order of their ids.
- **Fix:** Among equals, the version that holds least goes first.
- **Test:** `Relays.ShareTheirMemoryAmongEquallyUrgentBundles`.
- **Cost:** The first of several bundles may finish later.
