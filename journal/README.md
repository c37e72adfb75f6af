# The journal

Each entry records one decision: the problem, every option with its numbers, what failed, and the wrong guesses.
An entry describes the code as it was then, and is not edited afterwards, so its paths and its links into the manual may be
out of date. [The manual](../README.md) describes today's product. Entries about single bugs have [their own index](bugs/README.md).

## Read these first

These explain today's design. The lists below mark each entry that a later one has superseded, or changed in part.

1. [The main job, and the design that does it](design/project/main-job.md)
2. [Which groups should overlap](design/core/layouts.md)
3. [What overlap and recoding gain in a running swarm](design/core/recoding.md)
4. [A second rate controller](design/net/second-rate-controller.md)
5. [One copy across a site's link](design/swarm/sites.md)
6. [Running a cast for an uneven crowd](design/swarm/running-a-cast.md)
7. [Durable progress](design/store/commits.md)
8. [A permanent folder for each version](design/store/permanent-folders.md)
9. [The fault suite](design/testing/fault-suite.md)
10. [Where the time goes at full size](design/testing/where-the-time-goes.md)

<!-- scripts/journal-index writes all that follows. -->

## Designs: app

- [What a camp of 20 laptops costs its machine](design/app/a-camps-processor-time.md)
- [A gateway's loop, and a camp that is short of processor time](design/app/a-gateways-loop.md)
- [A packet's path by stage, and what stands in the way](design/app/a-packets-path-by-stage.md)
- [The command line](design/app/command-line.md)
- [Doubt voids a command's run](design/app/doubt-voids-a-run.md)
- [Exit 0 strands nothing that was published here](design/app/exit-0-strands-nothing.md)
- [When a command's run counts, and where that is decided](design/app/hooks.md)
- [The loop, the socket and the processor](design/app/host-loop.md). Changed in part by [Sending in bursts](design/swarm/sending-in-bursts.md)
- [Processor time at low rates](design/app/low-rates.md)
- [One budget of memory](design/app/memory-budget.md). Changed in part by [64 MiB for open segments](design/swarm/a-smaller-budget.md)
- [Packaging, and testing it](design/app/packaging.md)
- [Processor time (as of 0.3.1)](design/app/processor-time-in-0.3.1.md). **Superseded** by the manual
- [Processor time](design/app/processor.md). **Superseded** by [Keeping up on a fifth of a core](design/swarm/weak-laptops.md)
- [From the simulator to real sockets](design/app/real-sockets.md)
- [`status` goes by the drive before the state folder](design/app/status-defers-to-the-drive.md)
- [The last look goes by the name](design/app/the-last-look-goes-by-the-name.md)
- [Which version a peer works on](design/app/versions.md)

## Designs: bundle

- [A rollback loses to a withdrawal of the same number](design/bundle/a-rollback-loses-to-a-withdrawal.md)
- [A version waits for a lost withdrawal](design/bundle/a-version-waits-for-a-lost-withdrawal.md)
- [A withdrawal comes before any number](design/bundle/a-withdrawal-comes-before-any-number.md)
- [Who gets which version](design/bundle/audiences.md)
- [Versions (as of 0.3.1)](design/bundle/choosing-versions-in-0.3.1.md). **Superseded** by the manual
- [Chunk size, and where chunks end](design/bundle/chunks.md)
- [Compression](design/bundle/compression.md). Changed in part by [Keeping packed blobs](design/store/packed-blobs.md)
- [Fetching repeated bytes once](design/bundle/duplicates.md)
- [Sending an index as edits](design/bundle/index-edits.md)
- [The index, format 1 (as of 0.3.1)](design/bundle/index-in-0.3.1.md). **Superseded** by the manual
- [The shape of the index](design/bundle/index.md)
- [When a version waits for its patch](design/bundle/patch-timing.md)
- [Patching what another deflater made](design/bundle/patch-transcripts.md)
- [Patches](design/bundle/patches.md)
- [How long a segment should be](design/bundle/segment-length.md)

## Designs: core

- [The cost of coding](design/core/codec-speed.md)
- [Counting ranks](design/core/counting-ranks.md)
- [Knowing the joint rank after every packet](design/core/joint-rank.md). Changed in part by [Counting ranks](design/core/counting-ranks.md)
- [Which groups should overlap](design/core/layouts.md)
- [What overlap and recoding gain in a running swarm](design/core/recoding.md)

## Designs: fleet

- [A site's go does not rest on a spelling](design/fleet/a-number-confirms-a-site.md)
- [Should a push need a person's word after a withdrawal or a rollback?](design/fleet/a-push-needs-a-word-after-a-recall.md)
- [Counting 5,000 machines in a quarter of a minute](design/fleet/a-quick-count.md)
- [The census, format 3 (as of 0.3.1)](design/fleet/census-in-0.3.1.md). **Superseded** by the manual
- [Carrying 5,000 statuses over a thin link](design/fleet/census.md). Changed in part by [Counting 5,000 machines in a quarter of a minute](design/fleet/a-quick-count.md)
- [A site's label is no proof of being in touch](design/fleet/labels-vouch-for-nothing.md)
- [A list of heads goes with its card](design/fleet/lists-go-with-cards.md)
- [A count asks only for the cards that it lacks](design/fleet/mentions.md)
- [No key stands in for another](design/fleet/no-key-stands-in.md). **Superseded** by [Only the operator excuses a key](design/fleet/only-the-operator-excuses-a-key.md)
- [Only the operator excuses a key](design/fleet/only-the-operator-excuses-a-key.md)
- [Only this release's word puts a laptop in touch](design/fleet/only-this-release-gives-touch.md)
- [Ordering a key's cards](design/fleet/order-of-cards.md)
- [`publish --push` borrows a whole peer, which stays out of the fleet's view](design/fleet/push.md)
- [A resumed download: the server remembers what it began with](design/fleet/resumed-downloads.md)
- [A go is about named machines](design/fleet/roster.md)
- [Serving files by HTTP: every byte is checked as it is sent](design/fleet/serving-files.md)
- [Signed settings](design/fleet/signed-settings.md)
- [The last setting holds](design/fleet/the-last-setting-holds.md)
- [The page says nothing good of a row that it is not true of](design/fleet/the-page-claims-no-more.md)
- [The fleet's time left: report rates promptly, and expect laggards to catch up](design/fleet/time-left.md)
- [Two machines that name only each other](design/fleet/two-first-contacts-that-name-each-other.md)
- [Never saying that all is well when it is not](design/fleet/verdict.md)
- [What no go can know](design/fleet/what-no-go-can-know.md)
- [Telling why a machine is slow](design/fleet/why-slow.md)

## Designs: net

- [A crowd by TCP](design/net/a-crowd-by-tcp.md)
- [A crowd floods its own channel](design/net/a-crowd-floods-its-channel.md)
- [A little-used uplink passed for a thin one](design/net/an-idle-uplink-passes-for-thin.md)
- [Ciphers, fingerprints and the segment hash](design/net/ciphers.md). Changed in part by [BLAKE3 for segments](design/store/blake3.md)
- [Clumps of packets, and many parents](design/net/clumps-and-many-parents.md)
- [What a crowd spends on meeting, and why a small update trickled](design/net/crowds-and-small-updates.md)
- [Sizing datagrams by path](design/net/datagram-size.md)
- [How long a queue a downlink keeps](design/net/downlink-target.md)
- [No estimate outlives its evidence](design/net/estimates-age.md)
- [Finding a hub, and starting a crowd](design/net/finding-a-hub.md)
- [The handshake](design/net/handshake.md)
- [Tiny queues, black holes and flood guards](design/net/hostile-paths.md)
- [Link format, version 3 (as of 0.3.1)](design/net/link-in-0.3.1.md). **Superseded** by the manual
- [Membership messages, version 3 (as of 0.3.1)](design/net/membership-in-0.3.1.md). **Superseded** by the manual
- [Forming the neighbour graph](design/net/membership.md)
- [Metered links, allowances and hours](design/net/metered-links.md)
- [A parent says when it misses reports](design/net/missed-reports.md)
- [Rate control (as of 0.3.1)](design/net/rate-control-in-0.3.1.md). **Superseded** by the manual
- [Rate control without configured rates](design/net/rate-control.md). **Superseded** by [A second rate controller](design/net/second-rate-controller.md)
- [Reaching every laptop](design/net/reach.md)
- [A second rate controller](design/net/second-rate-controller.md). Changed in part by [How long a queue a downlink keeps](design/net/downlink-target.md)
- [Several uplinks](design/net/several-uplinks.md)
- [Streams over TCP](design/net/streams-over-tcp.md)
- [The link decides what is counted, and the route what may be moved](design/net/the-link-decides-the-toll.md)
- [Trust records, format 1 (as of 0.3.1)](design/net/trust-in-0.3.1.md). **Superseded** by the manual
- [Shutting out a lost laptop, and replacing a key](design/net/trust.md)
- [What TCP still costs, and what is left of `valley`'s regression](design/net/what-tcp-still-costs.md)
- [One change of the wire](design/net/wire.md)

## Designs: project

- [What the manual leaves out, and what the package lacked](design/project/a-shorter-manual.md)
- [Caveats and defaults](design/project/caveats.md)
- [A review of the design before the first release](design/project/design-review.md)
- [Two limits that were called a choice](design/project/doubtful-limits.md)
- [The main job, and the design that does it](design/project/main-job.md)
- [The work that was refused](design/project/refused-work.md)
- [What could be removed from the source, and what could not](design/project/size-of-the-source.md)

## Designs: store

- [A drive that leaves with withdrawn files is waited for](design/store/a-drive-leaves-with-withdrawn-files.md)
- [A card is known by its mark and its serial number together](design/store/a-drive-needs-its-mark.md)
- [A drive's own record outranks the state folder's](design/store/a-drive-says-what-it-holds.md)
- [A hidden version gives its room to its successor](design/store/a-hidden-version-gives-way.md)
- [The links still count when their note is lost](design/store/a-lost-link-note.md)
- [A publisher upholds its own withdrawal](design/store/a-publisher-upholds-its-own-withdrawal.md)
- [The first version after a key's replacement upholds every floor](design/store/a-thiefs-floor-is-upheld.md)
- [After a key's replacement, only what a trusted head vouches for is shown or kept](design/store/after-a-key-replacement.md)
- [An import says when the machine is behind](design/store/an-import-says-when-the-machine-is-behind.md)
- [BLAKE3 for segments](design/store/blake3.md)
- [Carrying and applying patches](design/store/carrying-patches.md)
- [Durable progress](design/store/commits.md)
- [An update still costs for each file](design/store/cost-for-each-file.md)
- [Disks (as of 0.3.1)](design/store/disks-in-0.3.1.md). **Superseded** by the manual
- [One door for each bundle](design/store/door.md)
- [Exports, formats 2 and 3 (as of 0.3.1)](design/store/exports-in-0.3.1.md). **Superseded** by the manual
- [Proving a copy without reading it twice](design/store/final-check.md). **Superseded** by [Reading every byte back from the medium](design/store/reading-back.md)
- [A tree never leaves its home, and the name that programs use is never renamed over](design/store/fixed-links.md)
- [A former output folder is read as a seed is](design/store/former-folders-in-time.md)
- [Full disks, absent drives and bad sectors](design/store/full-disks.md)
- [Going back without the old folder](design/store/going-back.md). Changed in part by [A rollback is the publication of a stored version](design/store/rollback-names-its-version.md)
- [The fleet file, the key, the configuration and the host's records (as of 0.3.1)](design/store/host-records-in-0.3.1.md). **Superseded** by the manual
- [Records of nothing give their room to a version that lacks it](design/store/idle-records-give-their-room.md)
- [Installing and repairing without losing a write](design/store/installing.md). **Superseded** by [A permanent folder for each version](design/store/permanent-folders.md)
- [The lengths of segments show how far a correction has moved them](design/store/landmarks-in-a-shifted-correction.md)
- [What the links folder owes to withdrawals, other users and a lost state folder](design/store/links-folder-repairs.md)
- [No reading outlasts a boot](design/store/no-reading-outlasts-a-boot.md)
- [Each byte is hashed once](design/store/one-hash-for-each-byte.md)
- [One reader says what a drive shows](design/store/one-reader-for-a-drive.md)
- [Keeping packed blobs](design/store/packed-blobs.md)
- [A permanent folder for each version](design/store/permanent-folders.md). Changed in part by [A tree never leaves its home, and the name that programs use is never renamed over](design/store/fixed-links.md), [A folder with a database loses its name before the new tree is shown](design/store/quiet-switch.md)
- [A folder with a database loses its name before the new tree is shown](design/store/quiet-switch.md)
- [Reading every byte back from the medium](design/store/reading-back.md)
- [An update reads the bundle once](design/store/reading-once.md)
- [A start assumes that the last sync failed](design/store/renewed-names.md)
- [The reuse decides what an unfinished version keeps](design/store/reuse-decides-what-an-old-tree-keeps.md)
- [A rollback is the publication of a stored version](design/store/rollback-names-its-version.md)
- [A rollback can pass only a version that no connected machine has heard of](design/store/rollback-past-an-unheard-version.md)
- [A correction copies saved packets wherever both logs fit](design/store/room-for-both-logs.md)
- [A stick that is safe to trust and to lose](design/store/sealed-exports.md)
- [A laptop that is only on briefly](design/store/short-runs.md). Changed in part by [No reading outlasts a boot](design/store/no-reading-outlasts-a-boot.md)
- [What `publish` may sign](design/store/signing.md)
- [A disk of 150 operations and 80 MiB a second](design/store/slow-disks.md)
- [Many small files, and many bundles](design/store/small-files.md)
- [Signing the bytes that were read](design/store/snapshots.md)
- [The state and output folders, format 3 (as of 0.3.1)](design/store/state-folder-in-0.3.1.md). **Superseded** by the manual
- [Storage (as of 0.3.1)](design/store/storage-in-0.3.1.md). **Superseded** by the manual
- [One hung share must stop only itself](design/store/store-lanes.md)
- [Syncs wait together, and not for other programs](design/store/syncs-that-wait-together.md)
- [Two things that no peer can see](design/store/two-things-that-no-peer-can-see.md)
- [Publishing only what has changed](design/store/unchanged-parts.md)
- [Archives that cannot be read to their end](design/store/unreadable-archives.md)
- [`publish` reads only what was touched, and nobody reads a hole](design/store/untouched-files-and-holes.md)
- [A reading waits out any write](design/store/waiting-out-writes.md)
- [Where an update and a `publish` spend their time](design/store/where-an-update-and-a-publish-spend.md)
- [Corrections and urgent bundles on a tight disk](design/store/who-gets-the-room-of-a-tight-disk.md)
- [A withdrawal removes only its own spare before it is durable](design/store/withdrawing-on-a-full-disk.md)
- [One test for withdrawn files, by place](design/store/withdrawn-files-by-place.md)

## Designs: swarm

- [A cast holds its own on the channel](design/swarm/a-cast-holds-its-own.md)
- [A gateway that lags](design/swarm/a-gateway-that-lags.md)
- [A new gateway with nothing to cast](design/swarm/a-new-gateway-with-nothing-to-cast.md)
- [64 MiB for open segments](design/swarm/a-smaller-budget.md)
- [Casting onward, and mending among members](design/swarm/casting-onward.md)
- [Casts (as of 0.3.1)](design/swarm/casts-in-0.3.1.md). **Superseded** by the manual
- [Casts on real hosts](design/swarm/casts-on-real-hosts.md)
- [One packet for a whole channel](design/swarm/casts.md). **Superseded** by [How a cast starts](design/swarm/starting-a-cast.md), [Running a cast for an uneven crowd](design/swarm/running-a-cast.md), [A broadcast of which any packets will do](design/swarm/interleaved-broadcast.md)
- [A site uses as many gateways as its links call for](design/swarm/deputies.md). Changed in part by [Sites where each laptop's own link is the limit](design/swarm/wide-sites.md)
- [Detours, mirrors, and what was slower than in 0.3.1](design/swarm/detours-and-mirrors.md)
- [A holder keeps only the groups that it is sending](design/swarm/excerpts-for-a-crowd.md)
- [A cast at 300 Mbit/s](design/swarm/fast-casts.md)
- [A machine between two that cannot meet](design/swarm/go-betweens.md)
- [Hops (as of 0.3.1)](design/swarm/hops-in-0.3.1.md). **Superseded** by the manual
- [Each link carries one copy](design/swarm/hops.md)
- [What an idle camp costs](design/swarm/idle.md)
- [A broadcast of which any packets will do](design/swarm/interleaved-broadcast.md)
- [Keeping a hub full](design/swarm/keeping-a-hub-full.md)
- [News costs what changed](design/swarm/news-costs-what-changed.md)
- [Members that lie: naming them, and containing the harm](design/swarm/pollution.md)
- [Whether to believe a holder that promises room](design/swarm/promises-beside-full-sources.md)
- [What casts no longer need](design/swarm/pruning-casts.md)
- [What receiving costs, and how far each stage is from its floor](design/swarm/receiving-costs.md)
- [A relay that stores nothing](design/swarm/relay-only.md)
- [Running a cast for an uneven crowd](design/swarm/running-a-cast.md). Changed in part by [The air that beacons leave](design/swarm/spare-air.md), [What casts no longer need](design/swarm/pruning-casts.md)
- [Who gets a scarce uplink](design/swarm/scarce-uplinks.md)
- [Sending in bursts](design/swarm/sending-in-bursts.md)
- [Relays on one switch, siblings and detours](design/swarm/siblings-and-detours.md)
- [Site messages, version 3 (as of 0.3.1)](design/swarm/site-election-in-0.3.1.md). **Superseded** by the manual
- [One copy into a site on a channel, with no cast](design/swarm/site-on-one-channel.md)
- [One copy across a site's link](design/swarm/sites.md). Changed in part by [A site is as fast as its best way in](design/swarm/way-in.md), [A site uses as many gateways as its links call for](design/swarm/deputies.md)
- [Laptops that are far too slow for their links](design/swarm/slow-laptops.md)
- [The air that beacons leave](design/swarm/spare-air.md)
- [Where unicast's time goes](design/swarm/start-and-waste.md)
- [How a cast starts](design/swarm/starting-a-cast.md)
- [Those who spoilt a segment sit out until it is explained](design/swarm/suspects-sit-out.md)
- [Swarm messages, version 3 (as of 0.3.1)](design/swarm/swarm-messages-in-0.3.1.md). **Superseded** by the manual
- [Splitting the swarm](design/swarm/swarm-split.md)
- [The tail, and peers that cannot keep up](design/swarm/tail.md)
- [Stations that stayed on thin parents](design/swarm/thin-parents.md)
- [Urgent bundles](design/swarm/urgent-bundles.md)
- [A site is as fast as its best way in](design/swarm/way-in.md)
- [Keeping up on a fifth of a core](design/swarm/weak-laptops.md)
- [What a cast loses](design/swarm/what-a-cast-loses.md)
- [Going by what a path delivers](design/swarm/what-a-path-delivers.md)
- [What holds a camp back at 300 Mbit/s](design/swarm/what-holds-a-camp-back.md)
- [Sites where each laptop's own link is the limit](design/swarm/wide-sites.md)

## Designs: testing

- [A thousand laptops with a year's past](design/testing/a-thousand-laptops-with-a-past.md)
- [Auditing real processes](design/testing/audit.md)
- [Checking the tests that this release changed](design/testing/changed-tests.md)
- [Checking release 0.4.0](design/testing/checking-release-0.4.0.md)
- [Checking the fast path](design/testing/checking-the-fast-path.md)
- [How the fixes of 0.5.0 were checked](design/testing/checking-the-fixes-of-0.5.0.md)
- [Checking settings, served files, pushes and the quick count](design/testing/checking-the-frozen-formats.md)
- [Checking the work on the limits](design/testing/checking-the-limits.md)
- [Checking the twelve rules](design/testing/checking-the-rules.md)
- [Checking the speed work of 0.5.0](design/testing/checking-the-speed-work.md)
- [Keeping CI short and steady](design/testing/ci-time.md)
- [What the fixes since b96d476 cost](design/testing/cost-of-the-fixes.md)
- [The fault suite](design/testing/fault-suite.md)
- [Figures beside 0.4.0](design/testing/figures-beside-0.4.0.md)
- [Figures of 0.4.0 beside other tools](design/testing/figures-beside-other-tools.md)
- [Figures of 0.4.0 against release 0.3.1](design/testing/figures-of-0.4.0.md)
- [Figures of 0.5.0](design/testing/figures-of-0.5.0.md)
- [Figures of one machine](design/testing/figures-of-one-machine.md)
- [Figures up to release 0.3.1](design/testing/figures-up-to-0.3.1.md)
- [A yardstick that cannot be lucky](design/testing/matrix.md)
- [Mixed histories on real processes](design/testing/mixed-histories.md)
- [Mixed seeds](design/testing/mixed-seeds.md)
- [A value that is not a number fails a test](design/testing/not-a-number-fails-a-test.md)
- [Reading the code against its sources](design/testing/reading-the-sources.md)
- [Proving it on real machines](design/testing/real-machines.md)
- [Links in the simulator, and whether they are true](design/testing/simulated-links.md)
- [The simulator](design/testing/simulator.md)
- [Making the loosened tests strict again](design/testing/strict-again.md)
- [The last checks of 0.5.0](design/testing/the-last-checks-of-0.5.0.md)
- [Judging uneven fleets](design/testing/uneven-scenarios.md)
- [Where the time goes at full size](design/testing/where-the-time-goes.md)
