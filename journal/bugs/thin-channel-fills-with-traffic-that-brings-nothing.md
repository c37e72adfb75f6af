# A thin, lossy channel fills with traffic that brings nothing (open)

**Found by** mixed seeds of the fault suite. Each has about ten machines and several bundles on one channel, with 30 to 35% loss. They move at a few kB/s, and have not finished after 15 minutes.

| Seed | Channel | What its machines send, over 100 s |
|---|---|---|
| 91431 | 181 kB/s | 89 kB/s in streams, most of it small messages and their repeats, 70 kB/s of small datagrams, and 13 kB/s of dials. The source's rate falls to 4 kB/s |
| 121798 | 286 kB/s | 69 kB/s of casts' trains, 21 kB/s of their calls and reports, 66 kB/s of small datagrams, and 39 kB/s of data |
| 120095 | 211 kB/s | Six listeners each send 120 to 210 kB/s of mixes, which crowd out the broadcast |

**Causes.** Control traffic has no common budget. The simulator's streams have no congestion control, which makes 91431 worse than TCP would.
In 120095 each listener probes each neighbour for each overheard segment every 10 s, however often that brings nothing. The round trip stays at 0.4 s, and the rates do not fall.

**Fix.** None yet. A longer pause after a fruitless probe would, by estimate, cut that load only to a third, of about twenty times the channel.

**Test.** `MixedSeeds.DoNotYetAllPass`, which is expected to fail.
