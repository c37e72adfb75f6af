# A caster that was stopped at regular times passed for beacons

- **Found by:** a model writing a test for a late caster.
- **How it showed:** Stopped for 55 ms in every 110, a simulated caster sent 3 Mbit/s of 20 for seconds on end.
- **Cause:** Members saw regular silences, and the caster believed their word that multicast waits for beacons.
- **Fix:** It does not, for a second after it has let the queue run dry itself.
- **Test:** `Pace.BelievesInBeaconsOnlyIfItsCasterHasNotMadeTheSilencesItself`.
- **Cost:** A caster that is always late finds real beacons only by its probe.
