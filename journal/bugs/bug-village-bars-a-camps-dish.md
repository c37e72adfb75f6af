# A village behind a camp barred the camp's only uplink

- **Found by:** a model testing the fixes for uplinks. Release 0.4.0 did not have it.
- **How it showed:** A camp on a metered dish fetched nothing while a village was connected to it by a routed radio link. The dish
  passed only TCP, or had only a route to the first contact.
- **Cause:** Any outsider that a free link carried was taken as proof of a free way to the fleet.
- **Fix:** While every way towards the first contacts is metered, an outsider with a private address proves nothing.
- **Test:** `test_a_village_behind_the_camp_is_no_free_way_in`.
- **Cost:** On a private wide-area network, a peer whose only connection to a first contact is metered may fetch by it beside free neighbours.
