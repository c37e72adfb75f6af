# Who gets which version

## The problem

Every machine took the newest version of every bundle. A satellite camp paid for another region's maps, and no version could be
tried on a few machines first. "The highest number wins" was built into the catalogue, the store, the verdict and `import`. The
exit code of `--exit-when-complete` and every go also rest on all peers having the same list of heads.

## One list, one rule

Every peer keeps and passes on every head that still *stands*: one that no later head covers for all of its machines. So the list
is still the same everywhere, and the witnesses needed no change. `Choice::takes` says whether a head is for a machine, and its
target is the newest that it takes. The peer, `import`, `status` and the watcher all call it. The watcher calls it with the name and
patterns on each card, so it can judge a machine that was off when the trial began.

These options were weighed by reading the code, and only the chosen ones were built.

| Question | Option | Against |
|---|---|---|
| Where the other heads are kept | As ledgers | Every reader of ledgers takes the newest for the target, and a full disk drops empty ones |
| | Only in memory | A first contact that restarted would vouch for a short list |
| | **In one file beside them** | One more record |
| What `promote` signs | The next number | A second number for the same bytes |
| | A note beside the head | Sticks, broadcasts and news would each need to carry a new kind of thing |
| | **The same number with no audience** | It has a new identity, so a machine on trial links its files and runs its command again |
| A later trial for other machines | It inherits the earlier names | A machine gets a version for which nobody named it |
| | **Both stand** | The publisher keeps a snapshot for each, so there is a limit of eight |
| A bundle that `--only` drops | Delete it | A typing mistake would cost 12 GB |
| | **Leave it, unless it is withdrawn** | It takes room, and grows old |

`rollback` used to mean the content before this one. After two trials and a promotion, that would have sent the whole fleet the
trial that had failed. It now means the last content that every machine had.

Two typing mistakes could each give a go for something that went nowhere: a pattern that matches no bundle, and a name that no
machine has. Both prevent a go.

## Sites

We expected to need an election for each bundle. Simulated, with 8 laptops behind 8 Mbit/s, a round trip of 600 ms and 25% loss
(`tests/sim/audience_test.cpp`):

| Job | Seeds | Seconds | Copies in, with headers |
|---|--:|--:|--:|
| All want two bundles of 12 MB | 6 | 39.9 to 41.5 | 1.18 |
| Half want each, and nobody wants a third. The election is unchanged | 6 | 40.0 to 43.8 | 1.18 to 1.19 |
| The same two jobs with 40 laptops | 2 | 41.6 to 41.8, and 41.5 to 43.6 | 1.19 |
| 4 of 80 laptops want 12 MB | 3 | 21.0 to 21.4 | 1.19 to 1.20 |
| An urgent trial of 4 MB for three members, while the gateway fetches 24 MB. The election is unchanged | 1 | 42.4 | 1.18 |
| The same, and a neglected member takes over | 9 | 9.9 to 14.1 | 1.18 to 1.19 |

Only a peer that wants something can be the gateway, so disjoint wishes already worked. The urgent trial did not: its machines were
being fed the large bundle, and had no reason to challenge. A second fetcher beside the gateway would have had only half of the link.
So the member takes the gateway's place, if its version is more urgent, or else smaller, than all that the site is fetching. That
order is strict, so two members cannot keep displacing each other. Both bundles were complete after 47 to 49 s, against 50.4 before.

## Finding a holder

Among thousands of machines, three that are named have no holder among their 32 neighbours, and the first contact may be a relay that is
not named. A starved peer tried only two strangers every 15 s. Sending a holder's address with each head would be free at first, but
keeping those addresses fresh would cost every idle site. So only a peer that lacks something asks, and its question goes one hop further
at each try. In a resting fleet of 600 whose first contact was not the publisher, three machines had a trial of 500 kB after 3.8 s (one seed).

The first design had each peer answer for its neighbours. But only a peer that is fetching is told who holds what, so an idle one could
not know. The holder now answers for itself.

## What testing found

| Fault | Now |
|---|---|
| A laptop that had dropped a bundle, and was off, counted for a go after that bundle's withdrawal | Its card names what it has dropped and still holds |
| After two trials and a promotion, `export --update` started from the first trial, which most machines never had | It starts from the last version that all had |
| A key was replaced between two patches of a chain. The laptop no longer fetched the first, and waited for it for ever | It fetches the segments after a second |
