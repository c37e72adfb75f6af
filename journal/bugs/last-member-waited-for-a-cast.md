# The last member of a cast waited for another

- **Found by:** a model timing laptops that had been down.
- **How it showed:** A laptop that was behind got nothing for 4 s after its camp had finished.
- **Cause:** The cast ended with no reason given, so its one member held unicast back for a successor.
- **Fix:** The caster says that the member is alone.
- **Test:** `CastMember.ThatWasDownEndsThatMuchAfterTheRest`.
- **Cost:** None seen. [The design entry](../design/swarm/what-a-cast-loses.md) has the figures.
