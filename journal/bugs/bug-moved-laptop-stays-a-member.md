# A laptop that had left its site ignored its hours and its allowance

- **Found by:** a model checking its record against the promises.
- **How it showed:** A running laptop went from the office's LAN to a site 200 ms away, and took 8 MB on an allowance of 1.
- **Cause:** The connection followed it, and its shortest round trip kept the office a member. Counting by the link did not mend that, since both
  had private addresses and no label.
- **Fix:** A connection to a member is made anew when the route to it changes. That alone was not enough, since the office had been heard on the
  LAN's group. So neither that nor a member's word counts for a peer behind a router.
- **Test:** `ItsOfficeIsNoMemberOnceItHasMoved`.
- **Cost:** A handshake with each member after a change of address.
