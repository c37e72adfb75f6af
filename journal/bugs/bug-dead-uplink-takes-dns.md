# A dead uplink took DNS with it

- **Found by:** a model testing outside assumptions.
- **How it showed:** A laptop that started with its preferred uplink dead never tried the other.
- **Cause:** Other uplinks were probed only towards first contacts that had an address.
- **Fix:** With no such address, or no outsider, they are probed towards saved ones.
- **Test:** `test_a_second_uplink_is_tried_while_no_name_can_be_looked_up`.
- **Cost:** None. A laptop that has saved no address still needs the system's DNS, and so does one that has only TCP.
