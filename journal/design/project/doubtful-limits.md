# Two limits that were called a choice

A review of the documents doubted that these are unavoidable. We judged them by reading, and changed no code.

**The fleet's secret cannot change, so a thief still sees ids and sites.** The secret guards the handshake, which comes before a peer knows who calls. A laptop that was off
has only the old secret, as the thief has, so peers must go on answering it. A listed laptop could prove its identity first, and then be given a new secret. That would hide the members' ids, but it needs a second handshake, which
0.3.0 does not speak. So it is a choice, and a feature. No content, name or status is given to a revoked machine, and nothing more was ever promised.

**`--only` and `--to` keep no secrets.** `--only` is the machine's own setting, and a machine chooses its own name, so neither can keep anything from it. Sealing a version for a few ids is possible.
But gateways and relays outside the audience check each segment against the hash of its plain bytes, so it needs encrypted content as a new format. That too is a choice, and a feature. No release has promised it.

**What became of the list.** The guarantees no longer call a choice a limit. What a member can read or stall, by `--only`, `--to`, a broadcast or new identities, now stands in the table of whom a peer trusts.
A check that begins again after a kill could be resumed, so it is a known issue, with an expected failure.
