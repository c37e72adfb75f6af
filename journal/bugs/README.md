# Bugs

Each entry says how one bug showed, what caused it, and what was tried. Numbers such as L2 or W7 are those of the list of
known issues at the time, and differ from one release to the next. The [main index](../README.md) lists the designs.

<!-- scripts/journal-index writes all that follows. -->

- [A block that a saved segment had begun was asked for again](a-begun-block-was-asked-for-again.md)
- [A copy of the packet log passed for a hung disk](a-copy-of-the-log-passed-for-a-hung-disk.md)
- [A correction was refused room after its last copy](a-correction-was-refused-room-after-its-last-copy.md)
- [A crowd filled its slow channel with dials, for good](a-crowd-filled-its-channel-with-dials.md)
- [A doubted version stopped every push](a-doubted-version-stopped-every-push.md)
- [A user's file in a former fleet's tree was not listed](a-former-fleets-tree-was-left-unlisted.md)
- [A high number hid a withdrawn tree](a-high-number-hid-a-withdrawn-tree.md)
- [After a restore, an added key's version counted as a user's work](a-later-tree-was-pruned-before-its-key-was-heard.md)
- [Two machines that named only each other counted as cut off](a-pair-of-first-contacts-was-cut-off.md)
- [A relay was accused after it had opened the version again](a-relay-was-accused-after-it-had-opened-the-version-again.md)
- [A box with a slow disk spoilt a small camp's cast](a-slow-disk-spoilt-a-small-camps-cast.md)
- [A stick's withdrawal missed a bundle that only the drive knew](a-sticks-withdrawal-missed-an-unrecorded-bundle.md)
- [Waiting for an index that nobody had kept a parent from serving anything else](an-index-that-nobody-has-held-a-parent.md)
- [An outage beside a broadcast cost an update its reuse](an-outage-beside-a-broadcast-cost-an-update-its-reuse.md)
- [An outdated stick's withdrawal is held against a later version](an-outdated-stick-blames-a-later-version.md)
- [A broadcast ignored the MTU of its route](broadcast-ignored-its-routes-mtu.md)
- [A broadcast was sliced though its packets fitted](broadcast-was-sliced-though-it-fitted.md)
- [Bug 1: committed SQLite rows are lost across an update or a repair](bug-01-rows-lost-across-a-switch.md)
- [Bug 2: a database is parted from its log](bug-02-log-parted-from-database.md)
- [Bug 3: a file that is open or mapped is deleted](bug-03-open-file-deleted.md)
- [Bug 4: an edit was deleted on the word of a 16-bit check](bug-04-short-check-deletes-edit.md)
- [Bug 5: after a kill, the peer guessed whether the switch had happened](bug-05-switch-was-guessed.md)
- [Bug 6: the peer deleted through a mount](bug-06-deleting-through-a-mount.md)
- [Bug 7: a withdrawal moved the live state folder aside](bug-07-withdrawal-moves-state-folder.md)
- [Bug 8: progress went back to zero with another `--out`](bug-08-progress-lost-with-another-out.md)
- [Bug 9: an export ruins a sound one](bug-09-export-ruins-export.md)
- [Bug 10, in part: seeds and published files were installed over](bug-10-import-and-publisher-replace-originals.md)
- [Bug 10, in part: published and seed files were changed through links](bug-10-links-to-published-files.md)
- [Bug 11, in part: `import` moved a user's file and named it nowhere](bug-11-import-moves-work-silently.md)
- [Bug 11, in part: a late save stayed hidden in the previous version](bug-11-late-save-hidden.md)
- [The stick's installer on a full disk and after a power cut](bug-12-stick-installer.md)
- [Bug 13: export carries the previous version, or leaves a bundle off unnamed](bug-13-export-of-old-version.md)
- [Bug 14: GO beside a running laptop with a modified copy](bug-14-go-on-old-status.md)
- [The peer used other folders than its readers](bug-15-other-folders.md)
- [Bug 16: a withdrawn version stayed or came back](bug-16-withdrawn-version-stays.md)
- [Bug 17: GO though the fleet ignored the last publication or withdrawal](bug-17-ignored-publication-gets-go.md)
- [Bug 18: publish signs a file that is still being written](bug-18-publish-signs-a-growing-file.md)
- [Bug 19: a hook runs on a wrong copy, a stale path or two versions, and counts](bug-19-hook-on-wrong-copy.md)
- [Bug 20: nothing watched the installed version while a newer one was pending](bug-20-installed-version-unwatched.md)
- [Bug 21: a publisher or seed was complete while programs read something else](bug-21-complete-in-place-over-other-files.md)
- [Bug 21, in part: a peer that started during `publish` served nothing](bug-21-peer-starts-during-publish.md)
- [Bug 22, in part: `complete` with a wrong executable bit](bug-22-executable-bit.md)
- [Bug 22, in part: a write hid in the rename of a lone file](bug-22-lone-file-forged-date.md)
- [Bug 22, in part: a mapped write on tmpfs is not noticed](bug-22-mapped-write-on-tmpfs.md)
- [Bug 23: status and verify call a bad copy good](bug-23-status-without-records.md)
- [Bug 24: the page's stale GO](bug-24-stale-go-on-the-page.md)
- [Bug 25: one machine counts twice, or is credited with a copy that it has lost](bug-25-machine-counts-twice.md)
- [`--exit-when-complete` gave 0 without a confirmation](bug-26-exit-0-unconfirmed.md)
- [Bug 28: a lasting false NO-GO, or a count that never ends](bug-28-lasting-no-go.md)
- [`--exit-when-complete` gave 1 beside a live first contact](bug-29-exit-1-beside-a-witness.md)
- [Bug 30: a hook is not retried, runs twice at once, or runs again after it succeeded](bug-30-hook-repeats.md)
- [Bug 31: `status` is wrong about hooks, both ways](bug-31-status-wrong-about-hooks.md)
- [A slow reader lost `complete` events at exit](bug-32-events-lost-at-exit.md)
- [A name, a mount or openssl.cnf was not named as the cause](bug-33-names-mounts-and-openssl.md)
- [Three faults of the network are not named](bug-33-network-causes.md)
- [Bug 33, in part: the page says something misleading](bug-33-the-page-misleads.md)
- [Settings were misread without a word](bug-34-settings-misread.md)
- [Bugs 35 and 27: `--exclude` missed files that it named, and dropped others](bug-35-and-27-exclude-patterns.md)
- [Bug 36: `publish` signed a copy of the key or of the fleet's secret](bug-36-secrets-in-other-forms.md)
- [Bug 37: a folder that its owner had closed was opened again](bug-37-closed-folder-reopened.md)
- [Bug 38: a private bundle got the wrong group](bug-38-private-bundle-in-wrong-group.md)
- [One HTTP client could fill the memory, spin the peer, or shut out the others](bug-39-page-visitors.md)
- [Any user could keep the peer from starting](bug-40-other-user-holds-lock.md)
- [Bug 41: an import with a strict umask closed a public bundle for good](bug-41-import-umask-closes-bundle.md)
- [Bug 42: a source with a slow disk delivered nothing](bug-42-slow-disk-delivers-nothing.md)
- [Bug 43: the fifth promise failed when losses came in runs](bug-43-losses-in-runs.md)
- [Bug 44: one edit under the publisher's own `OUT` stalled the fleet](bug-44-publisher-forgets-its-folder.md)
- [Bug 45: after an outage, a peer never resumed an older version](bug-45-outage-ends-fall-back.md)
- [Bug 46: a connection that closed cleanly was forgotten](bug-46-clean-close-forgotten.md)
- [A bundle that fitted was stuck](bug-47-stuck-though-it-fits.md)
- [Bug 48: a share or seed that hangs or goes stopped more than itself](bug-48-seeds-and-shares-that-go.md)
- [Bug 49: a correction waited for the mistake, and a thin link starves](bug-49-thin-links-and-corrections.md)
- [No signal ended a peer at the finish line](bug-50-signals-at-the-finish-line.md)
- [Bug 51: caps were lifted or exceeded](bug-51-caps-lifted.md)
- [The service did not start, or ran the old program](bug-52-service-does-not-start.md)
- [Bug 53: `withdraw` fails on a full disk](bug-53-withdraw-on-full-disk.md). **Superseded** by [A withdrawal removes only its own spare before it is durable](../design/store/withdrawing-on-a-full-disk.md)
- [Bug 54: nested folders took cubic time](bug-54-deep-trees.md)
- [Bug 55: OUT/NAME is missing or partial during an update](bug-55-name-missing-or-partial.md). **Superseded** by [A tree never leaves its home, and the name that programs use is never renamed over](../design/store/fixed-links.md)
- [Bug 56: peers flood short queues and policers, and starve TCP](bug-56-floods-short-queues.md)
- [Bug 57: more than one copy crosses a site's link, and a starved peer takes useless packets](bug-57-extra-copies-and-useless-packets.md)
- [Bug 58: copies of decayed files, and folders without a ledger, piled up](bug-58-unbounded-leftovers.md)
- [Bug 59, in part: `Maps` and `maps` were both live](bug-59-case-twin.md)
- [Bug 59: the hook inherits a raised limit on open files](bug-59-hook-inherits-file-limit.md)
- [Bug 59, in part: a file server's lease fails publish](bug-59-lease-fails-publish.md)
- [Bug 59, in part: unchanged files got new numbers while the publisher copied them](bug-59-unchanged-publish-while-copying.md)
- [Bug 60: a hook's work is lost on a failing disk, and the fleet says GO](bug-60-hook-work-lost-on-failing-disk.md)
- [Nothing arrived beneath a read-only mount](bug-61-read-only-parent.md)
- [The peer aborted when it could not start a thread](bug-62-no-thread.md)
- [A second peer could start on an output folder that had been removed](bug-63-second-peer-on-emptied-out.md)
- [Bug 63, in part: other users cannot open a database that is in WAL mode](bug-63-wal-database-unreadable.md)
- [A run counts though a brief mount covered its files](bug-a-brief-mount-can-cover-a-commands-files.md)
- [A brief visit ended a watch for good](bug-a-brief-visit-ended-a-watch-for-good.md)
- [A camp with one of two first contacts got a go just after it was cut off](bug-a-camp-with-one-first-contact-got-a-go.md)
- [A card brought a trial to a laptop outside it](bug-a-card-brought-a-trial.md)
- [A chown after a closed save closes the bundle](bug-a-chown-after-a-save-closes-the-bundle.md)
- [`fleet` printed freed memory as the advice for a clone](bug-a-clones-advice-was-freed-memory.md)
- [A command waited for ever for files that a trial had replaced](bug-a-command-waited-for-files-that-a-trial-had-replaced.md)
- [A crowd held its first contact to one child's rate](bug-a-crowd-held-its-contact-to-one-childs-rate.md)
- [A download was taken for a player, and got a mix](bug-a-download-was-taken-for-a-player.md)
- [A failed `import` or `export` gave the code of a useless stick](bug-a-failed-import-gave-2.md)
- [A failed sync let a power cut bring back a withdrawn bundle's link](bug-a-failed-sync-brought-a-pointer-back.md)
- [On FAT, a file that a correction had taken over still counted, and a kill lost it](bug-a-file-that-was-taken-over-still-counted.md)
- [A full disk kept the old `--only` on record](bug-a-full-disk-kept-the-old-only.md)
- [A version that had lost to the same files came back as an objection](bug-a-loser-with-the-same-files-came-back-as-an-objection.md)
- [Two quick versions jammed a chain of relays](bug-a-lost-patch-starved-a-relayed-version.md)
- [A disk that was nearly full from the start forgot a revocation](bug-a-nearly-full-disk-set-no-room-aside.md)
- [A peer said that it listened, and then ended for want of a thread](bug-a-peer-said-it-listened-before-it-had-its-threads.md)
- [A player cannot seek after an update](bug-a-player-could-not-seek-after-an-update.md)
- [A protest for a version that its own line had replaced](bug-a-protest-for-a-version-that-its-own-line-replaced.md)
- [A publisher served an older version behind a trial](bug-a-publisher-served-an-older-version-behind-a-trial.md)
- [A push can send withdrawn files once a later version exists (open)](bug-a-push-sends-withdrawn-files-after-a-later-version.md)
- [A push undid a withdrawal or a rollback with an older build](bug-a-push-sent-older-withdrawn-files-again.md). **Superseded** by [A push undid a withdrawal or a rollback with the same files in another packing](bug-a-push-undid-a-withdrawal-in-another-packing.md)
- [A push signed before it had heard of an unchanged publication](bug-a-push-signed-before-it-had-heard-of-a-repeat.md)
- [A push undid a withdrawal or a rollback with the same files in another packing](bug-a-push-undid-a-withdrawal-in-another-packing.md)
- [A push undoes a withdrawal from before a dropped version](bug-a-push-undoes-a-withdrawal-from-before-a-drop.md)
- [A replaced trial for other machines made `verify` fail](bug-a-replaced-trial-for-others-made-verify-fail.md)
- [A restore of the whole home folder forgot a key's replacement](bug-a-restored-home-forgot-a-replacement.md)
- [A restored laptop is credited with its old copy if its only keeper leaves (open)](bug-a-restored-laptop-is-credited-if-its-keeper-leaves.md)
- [A restored publisher wrote a stick that a revoked laptop could read](bug-a-restored-publisher-exported-for-the-revoked.md)
- [A label that was used again brought back a site's old settings](bug-a-reused-label-revived-old-settings.md)
- [A revoked machine learns a site's label (open)](bug-a-revoked-machine-learns-a-sites-label.md)
- [A rollback was lost when the state folder moved](bug-a-rollback-was-lost-in-a-move.md)
- [A saved roster lost its lists, and with them a pushed version](bug-a-saved-roster-lost-its-lists.md)
- [A second `key replace` was refused once the first had dropped every bundle](bug-a-second-replacement-was-refused-after-a-drop.md)
- [A station stayed on thin parents, beside an idle source](bug-a-station-stayed-on-thin-parents.md)
- [After a tiny bundle, the next one crawled for good](bug-a-tiny-bundle-left-a-rate-that-was-no-number.md)
- [A version passed the lower of two withdrawals](bug-a-version-passed-the-lower-of-two-withdrawals.md)
- [A wait for a lost withdrawal can outlast the answer to its protest](bug-a-wait-outlasts-the-answer-to-its-protest.md)
- [A peer that waited for room copied its packet log for ever](bug-a-waiting-peer-copied-its-packet-log-for-ever.md)
- [A waiting version held up pushes and deletions](bug-a-waiting-version-held-up-pushes-and-deletions.md)
- [A wiped first contact handed a push its own peer's word back](bug-a-wiped-contact-echoed-the-peer-beside-a-push.md)
- [A wiped first contact forgot the laptop that had taught it](bug-a-wiped-contact-forgot-the-laptop-that-taught-it.md)
- [After a restore, a withdrawal left untouched files](bug-a-withdrawal-left-untouched-files.md)
- [A crowd's questions over TCP silenced a source with a small `--up`](bug-acknowledgments-silenced-a-capped-source.md)
- [An allowance was overshot by what was lost or on its way](bug-allowance-is-overshot.md)
- [An edit to a file that two versions share shows in the installed one until its repair](bug-an-edit-shows-in-both-versions.md)
- [0.3.1 did not refuse a state folder of 0.4.0](bug-an-old-release-took-a-new-state-folder.md)
- [A card that 0.3.1 had updated was set back](bug-an-old-release-updated-a-card.md)
- [An unwritable disk passed an old version](bug-an-unwritable-disk-passed-an-old-version.md)
- [An update stick found no base that the machine had](bug-an-update-stick-found-no-base.md)
- [The first update on exFAT waited for a reboot](bug-an-update-waited-for-a-reboot.md)
- [Browsers got garbled accents, a whole map for a range, or 403 by IPv6](bug-browsers-misread-served-files.md)
- [A push with a build number took a wiped first contact for a new fleet](bug-build-number-began-a-fleet.md)
- [A build server could not be revoked by name, and never showed as waiting](bug-build-server-had-no-name.md)
- [With many bundles, one that the handshake had named was never asked for](bug-bundle-in-a-greeting-was-never-sought.md)
- [Bundles on a card had no link](bug-bundles-with-no-link.md)
- [Casts were neither counted nor held](bug-casts-are-not-counted.md)
- [The chosen group of a private bundle was lost](bug-chosen-group-was-lost.md)
- [One malformed request hung a web server, and then the peer](bug-chunk-with-no-end-hung-the-web-server.md)
- [A first contact 20 ms away lifted the allowance and the hours](bug-close-contact-lifts-the-allowance.md)
- [`chmod 700 OUT` shut no reader out](bug-closed-output-folder-was-served.md)
- [A closed file or folder was opened again when its tree could not be found](bug-closings-were-lost-with-link-and-state.md)
- [A publisher's command was given a file that had been added since the start](bug-command-was-given-a-later-unsigned-file.md)
- [A kill left a copy of the packet log, and the disk full](bug-copy-of-the-log-fills-the-disk.md)
- [A corrected `on-complete` command counted without a run](bug-corrected-command-counted-without-a-run.md)
- [A correction on a tight disk freed bytes that it needed](bug-correction-frees-what-it-needs.md)
- [A correction on Btrfs lost half of the progress](bug-correction-on-btrfs.md)
- [A correction wasted a half-fetched patch](bug-correction-wastes-a-patch.md)
- [Of 150 readers on a slow link, some 30 were cut off](bug-crowd-of-readers-was-cut-off.md)
- [A withdrawal forgot a former folder whose copy was damaged](bug-damaged-former-copy-forgotten.md)
- [A dead laptop was not its site's reason](bug-dead-laptop-was-not-its-sites-reason.md)
- [A dead uplink held up a publisher](bug-dead-uplink-holds-up-a-publisher.md)
- [A dead uplink took DNS with it](bug-dead-uplink-takes-dns.md)
- [A bit that decayed while a download waited was reported complete](bug-decay-in-a-waiting-download.md)
- [A spare phone's route to its DNS server made a VPN metered](bug-dns-route-meters-a-vpn.md)
- [A withdrawal forgot a drive that was swapped at the upgrade](bug-drive-swapped-at-the-upgrade.md)
- [A withdrawal forgot a drive that only `import` had used](bug-drive-that-only-import-used.md)
- [A bundle that `only` had dropped kept its room](bug-dropped-bundle-keeps-its-room.md)
- [A dropped bundle keeps its previous version after a restore](bug-dropped-bundle-keeps-room-after-a-restore.md)
- [No push worked once a trial had ended that the first contacts had at their start](bug-ended-trial-stopped-every-push.md)
- [The manual's command kept the first version under a go](bug-example-keeps-a-stale-copy.md)
- [`--exit-when-complete` gave 0 though its events were not written](bug-exit-0-without-events.md)
- [Exporting again stripped a revocation from a stick](bug-export-strips-a-revocation.md)
- [A finished old copy was resumed with the new version's bytes](bug-finished-old-copy-was-resumed.md)
- [`admit NAME` let a stolen laptop back in](bug-found-admit-by-name.md)
- [Bug: a broadcaster fell silent on hearing of a version that it could not get](bug-found-broadcaster-falls-silent.md)
- [A `publish` that was stopped during a trial destroyed the way back](bug-found-cancelled-publish-loses-the-way-back.md)
- [A damaged trust file unsealed the next version](bug-found-damaged-trust-file.md)
- [A dead drive had a go](bug-found-dead-drive-had-a-go.md)
- [A deleted patch was still offered](bug-found-deleted-patch-still-offered.md)
- [A closed file was opened by its repair](bug-found-edit-taken-for-a-save.md)
- [`--exit-when-complete` gave 0 for a version that nobody had confirmed](bug-found-exit-0-for-unconfirmed-versions.md)
- [A failed `verify` was forgotten](bug-found-failed-verify-was-forgotten.md)
- [What verify found was cleared before the ledger had it](bug-found-finding-cleared-too-soon.md)
- [A go by a card that a later one had outdated](bug-found-go-by-an-outdated-card.md)
- [A go for a thief's version on laptops that were off](bug-found-go-for-a-dropped-version.md)
- [Half-fetched withdrawn files stayed](bug-found-half-fetched-withdrawn-files-stayed.md)
- [`publish` signed with a key that was replaced while it read](bug-found-key-replaced-during-publish.md)
- [The link was not made again while an update waited](bug-found-link-not-remade-during-an-update.md)
- [Bug: a listener that had begun a patch ignored the broadcast for good](bug-found-listener-waits-for-a-patch.md)
- [A new output folder showed the wrong version, or none](bug-found-new-output-folder.md)
- [Packets in memory were lost at a pause, or when two bundles were corrected](bug-found-packets-in-memory.md)
- [Bug: a pause behind a relay gave up a half-fetched patch](bug-found-pause-drops-a-patch.md)
- [The pruner deleted a file that was slowly saved](bug-found-pruner-overtook-a-write.md)
- [A withdrawal trusted times across a power cut](bug-found-pruning-trusted-lost-times.md)
- [Bug: a relay did not pass on the last whole version](bug-found-relay-hides-the-last-whole-version.md)
- [A command's work on a remounted disk was not synced](bug-found-remounted-disk-was-not-synced.md)
- [The repeat of a failed `rollback` sent the bad files back](bug-found-repeat-undoes-a-failed-rollback.md)
- [A laptop that was restored to its revoked identity gave a go](bug-found-restored-to-a-revoked-identity.md)
- [Bug: short runs on a very thin link lost most of an index's packets](bug-found-short-runs-lose-index-packets.md)
- [After `key replace`, `rollback` undid the wrong version, and `publish` signed nothing](bug-found-signing-after-a-replacement.md)
- [`publish` sent out the first publisher's key in an upgraded fleet](bug-found-unmarked-key-file.md)
- [A holder offered a folder that it could not enter](bug-found-unreadable-folder-offered.md)
- [`export --update` failed beside a running peer](bug-found-update-export-beside-a-peer.md)
- [A laptop that had v2 refused the update from v2](bug-found-update-from-a-promotion.md)
- [The JSON said `withdrawn` before the fleet had answered](bug-found-withdrawn-before-the-count.md)
- [Withdrawn bytes stayed with the bad blocks](bug-found-withdrawn-bytes-in-bad-blocks.md)
- [A full state disk lifted the allowance at each start](bug-full-disk-lifts-the-allowance.md)
- [A full disk lost revocations and replacements, and kept a stick's withdrawal out](bug-full-disk-lost-the-trust-records.md)
- [A full first contact called members strangers](bug-full-first-contact-calls-members-strangers.md)
- [An office that was off for 25 pushes objected](bug-full-handovers-made-an-office-object.md)
- [A laptop went back behind the version that it had installed](bug-going-back-a-version.md)
- [A reader that closed its sending half got no body](bug-half-closed-reader-got-no-body.md)
- [A restored laptop could not prove what was left of a version that it had begun to delete](bug-half-pruned-tree-had-no-proof.md)
- [Cards that were handed on hold up a large fleet's count](bug-handed-on-cards-hold-up-a-count.md)
- [A head was fixed before its patch was made](bug-head-fixed-before-the-patch.md)
- [A holder's memory grew with its crowd, past 2 GB](bug-holders-memory-grew-with-its-crowd.md)
- [A command's success outlasted damage to its copy](bug-hook-and-a-damaged-copy.md)
- [A command and repairs set each other off](bug-hook-and-repairs-feed-each-other.md)
- [The hours kept an old time zone, and ignored a corrected clock](bug-hours-ignore-the-clock.md)
- [A command that hung kept the room from another bundle](bug-hung-command-kept-the-room.md)
- [A hung former share stalled the new output folder](bug-hung-former-share.md). **Superseded** by [A former output folder is read as a seed is](../design/store/former-folders-in-time.md)
- [One hung share stopped all served files](bug-hung-share-stopped-served-files.md)
- [An unchanged image was copied like a database (partly open)](bug-image-taken-for-a-database.md)
- [`import` forgot the heads whose files it did not use (fixed)](bug-import-forgets-heads-that-it-cannot-use.md)
- [`import` did not go by the peer's name](bug-import-forgets-the-name.md)
- [`import` ignored priorities, spare room and `no-database-wait`](bug-import-ignored-the-peers-rules.md)
- [`import` installed on a relay](bug-import-installed-on-a-relay.md)
- [An import into a restored state folder installed a thief's version](bug-import-into-a-restored-state-took-a-thiefs-version.md)
- [The installer joined with a damaged fleet file](bug-installer-joined-with-a-damaged-fleet-file.md)
- [A second uplink bypassed IPsec that has only a policy](bug-ipsec-policy-is-bypassed.md)
- [A lower MTU for IPv6 was taken for IPsec](bug-ipv6-mtu-taken-for-ipsec.md)
- [`key replace`, or `revoke` after a restore, undid a revocation](bug-k1-revocation-undone.md)
- [An update opened a closed file once the link was renamed](bug-k10-renamed-link-opened-a-file.md)
- [A thief's version was installed and run after `key replace`](bug-k11-thiefs-version-after-key-replace.md)
- [`--exclude` left nothing out if the folder was a link](bug-k12-exclude-through-a-link.md)
- [A publisher's command was given what was excluded](bug-k12-hook-was-given-excluded-files.md)
- [`revoke NAME` went wrong once a spare had a revoked laptop's name](bug-k13-spare-with-a-revoked-name.md)
- [A closed file was opened again after an edit](bug-k2-closed-file-was-opened.md)
- [Programs were still shown a thief's version](bug-k3-thiefs-version-stays-shown.md)
- [A withdrawal never ended in short runs](bug-k4-withdrawal-needed-a-long-run.md)
- [`withdraw` left the files' names in the state folder](bug-k5-withdrawal-leaves-names.md)
- [`publish` missed a secret that a page of SQLite split](bug-k6-secret-split-by-a-page.md)
- [`key replace --keep` during a trial left the version for the rest untrusted](bug-k7-keep-during-a-trial.md)
- [After `key replace`, `rollback` called the publisher's own version a thief's](bug-k8-replace-disowns-the-way-back.md)
- [After a revocation, the installer's stick refused every member](bug-k9-stick-refuses-members.md)
- [`key replace --keep` hid the version that an updating laptop still used](bug-keep-missed-a-version-that-a-full-card-left-out.md)
- [`key replace` on a new machine forgot an honest withdrawal](bug-key-replace-forgot-a-floor.md)
- [`key replace` hid bundles that the operator had no chance to keep](bug-key-replace-hid-what-it-never-named.md)
- [`key replace` was refused on a publisher that has only TCP](bug-key-replace-refused-over-tcp.md)
- [`key replace` hid bundles that a new first contact had yet to hear of](bug-key-replace-took-its-own-records-for-the-fleets.md)
- [`key replace` signed in a cut-off camp, if another laptop answered](bug-key-replaced-in-a-cut-off-camp.md)
- [A recovery key without its comments was published](bug-key-without-comments-was-published.md)
- [A cut-off publisher's `revoke` and `key replace` gave 0](bug-keys-cut-off-publisher.md)
- [One damaged byte brought a thief's version back](bug-keys-damaged-trust-file.md)
- [`--keep` hid the version that laptops still used](bug-keys-keep-hid-earlier-version.md)
- [A restored laptop traded the new key's version for a thief's](bug-keys-restored-laptop.md)
- [Bug L1, on the sender's side: corrections kept a listener at 99%](bug-l1-broadcast-of-a-correction.md)
- [A correction cost a laptop its saved packets](bug-l1-correction-costs-saved-packets.md)
- [The upgrade left a database without its log](bug-l10-upgrade-parted-a-log.md)
- [The one useful unfinished version was dropped](bug-l11-useful-unfinished-version-dropped.md)
- [A file was deleted while it was open under another letter case](bug-l12-open-under-another-case.md). **Superseded** by [A tree never leaves its home, and the name that programs use is never renamed over](../design/store/fixed-links.md)
- [SQLite before 3.39 lost rows](bug-l2-old-sqlite-lost-rows.md). **Superseded** by [A folder with a database loses its name before the new tree is shown](../design/store/quiet-switch.md)
- [A kill parted a lone database from its log](bug-l3-kill-parted-a-log.md)
- [A failed sync of a folder lost reported files](bug-l4-failed-sync-lost-names.md). **Superseded** by [A start assumes that the last sync failed](../design/store/renewed-names.md)
- [Three races with a user's save or rename](bug-l5-races-with-a-users-rename.md). **Superseded** by [A tree never leaves its home, and the name that programs use is never renamed over](../design/store/fixed-links.md)
- [A correction on a tight disk started from zero](bug-l6-correction-on-a-tight-disk.md)
- [An update gave a database two names](bug-l7-blank-database-was-linked.md)
- [A published folder was deleted, if a rollback had made it](bug-l8-published-rollback-folder.md)
- [A rollback's files were deleted under the publisher's command](bug-l8-rollback-files-deleted-under-a-command.md)
- [A bundle that could not fit wiped another's patches](bug-l9-hopeless-bundle-wipes-patches.md)
- [A thief's withdrawal made a command run twice](bug-late-command-repeated-after-theft.md)
- [A peer crashed as it fell back on an older version](bug-late-crash-in-a-fall-back.md)
- [The previous version lost its database to an update that did not fit](bug-late-database-moved-in-vain.md)
- [Delivery stopped when the published files' drive failed](bug-late-failing-source-drive.md)
- [Unfinished versions kept the next one out](bug-late-forerunners-stay-in-the-way.md)
- [A bundle with no holder kept an urgent one out](bug-late-idle-bundle-keeps-the-room.md)
- [A laptop behind a peer of 0.3.0 said that it was in touch](bug-late-in-touch-by-hearsay.md)
- [Fault checks had been loosened](bug-late-loosened-fault-checks.md)
- [A watcher forgot that two machines share a name](bug-late-namesake-forgotten.md). **Superseded** by [No key stands in for another](../design/fleet/no-key-stands-in.md)
- [A broadcaster's packed segments kept a bundle out](bug-late-packed-segments-keep-the-room.md)
- [Saved packets were discarded when another program took room](bug-late-packets-discarded-for-room.md)
- [A repeated parameter gave a go for only one of two sites](bug-late-repeated-parameter.md)
- [A command's run counted though its drive had been away](bug-late-replugged-drive-unseen.md). **Superseded** by [Doubt voids a command's run](../design/app/doubt-voids-a-run.md)
- [A slow disk like FAT never proved an update](bug-late-survey-starves-the-checks.md)
- [A curly apostrophe put a laptop at another site](bug-late-typographic-site.md). **Superseded** by [A site's go does not rest on a spelling](../design/fleet/a-number-confirms-a-site.md)
- [Five kinds of mutant were not caught](bug-late-uncaught-mutants.md)
- [An update never went on in short runs](bug-late-update-stalls-in-short-runs.md). **Superseded** by [No reading outlasts a boot](../design/store/no-reading-outlasts-a-boot.md)
- [A publisher logged damage when it withdrew a version](bug-late-withdrawal-in-mid-copy.md)
- [Withdrawn bytes stayed in a publisher's state folder](bug-late-withdrawn-bytes-in-the-state-folder.md)
- [A broadcast still filled an XFS disk](bug-late-xfs-takes-blocks-ahead.md)
- [Which limits of a go no program can remove](bug-limits-of-a-go.md)
- [Local users could read the trust records](bug-local-users-read-the-trust-records.md)
- [A version that nobody held stopped every later push](bug-lost-version-stopped-every-push.md)
- [IPv6, TCP and callers took a metered link beside a free one](bug-metered-link-beside-a-free-one.md)
- [A metered link carried a colleague's version](bug-metered-link-carries-a-colleagues-version.md)
- [`metered = true` in the file lifted the allowance silently](bug-metered-takes-any-text.md)
- [`/metrics` called an untrusted version `indexing`](bug-metrics-called-untrusted-indexing.md)
- [One changed file among 3,950,000 took 1.7 GB](bug-millions-of-blank-files-took-1.7-gb.md)
- [A publisher that missed a withdrawal brought the files back](bug-missed-withdrawal-brought-files-back.md)
- [A card had no link while a later version was awaited](bug-moved-card-had-no-link.md)
- [A laptop that had left its site ignored its hours and its allowance](bug-moved-laptop-stays-a-member.md)
- [A push from a moved state folder wrote at its old place](bug-moved-state-pushed-into-its-old-place.md)
- [A waiting update took the name away every second](bug-name-vanishes-each-second.md)
- [NAT64 was passed over by TCP, and beside a 169.254 address](bug-nat64-is-passed-over.md)
- [A modem, a hotspot, a fresh link or a failed question counted as free](bug-network-managers-word-is-lost.md)
- [A camp on a switch lost its cast in an outage](bug-new-a-camp-lost-its-cast-in-an-outage.md)
- [The advice for a journal that the peer may not read did not work](bug-new-advice-for-an-idle-journal.md)
- [A command whose answer could not be written gave 0](bug-new-answer-lost-exit-0.md)
- [A file from an archive undid a closing](bug-new-archives-date-undoes-a-closing.md)
- [`status` named an older folder as the latest](bug-new-aside-number.md)
- [A broadcast took all of `--up`](bug-new-broadcast-takes-all-of-up.md)
- [A cut-off camp vouched for itself](bug-new-camp-vouches-for-itself.md)
- [A small `--up` was spent on everything but data](bug-new-cap-spent-on-control.md)
- [A caster that was given a low cap held its camp to that pace](bug-new-capped-caster-holds-the-camp.md)
- [The case of accented letters made two sites](bug-new-case-of-accented-letters.md)
- [The withdrawal of `maps` removed the live `Maps`](bug-new-case-twin-withdrawal.md)
- [A withdrawal is lost from a stick beside its case twin](bug-new-case-twins-share-an-export.md)
- [A cleared SQLite journal leaked rows, or prevented a go](bug-new-cleared-journals.md)
- [A clone hid behind its twin's name](bug-new-clone-hidden-by-its-twin.md)
- [A file that was closed to some users went out as public](bug-new-closed-file-published-as-public.md)
- [A folder that was closed on a full disk came back open](bug-new-closed-on-a-full-disk.md)
- [A file that was closed on a full disk came back open after a program had saved over it](bug-new-closed-on-full-disk-then-saved-over.md)
- [What was closed while nothing looked came back open](bug-new-closed-while-nothing-looked.md)
- [A colleague's second `rollback` undid nothing](bug-new-colleagues-rollback-undoes-nothing.md)
- [A changed file counted as complete while it was read again](bug-new-complete-while-rereading.md)
- [A copied state folder repeated a command after the upgrade](bug-new-copied-state-repeats-hook.md)
- [The limit of ten copies went by dates](bug-new-copies-with-old-dates.md)
- [The expected failure for a copy without dates passed once](bug-new-copy-without-dates-passed-once.md)
- [A correction of many segments crashed a broadcaster](bug-new-correction-crashes-a-broadcaster.md)
- [A correction discarded saved packets though a copy of them fitted](bug-new-correction-discards-packets-though-a-copy-fits.md)
- [A correction on a tight disk discards a repair, or bytes with no record (open)](bug-new-correction-drops-a-repair-on-a-tight-disk.md)
- [A correction threw away what a repair had fetched](bug-new-correction-drops-a-repair.md)
- [A correction overlooked a download on an absent drive, or in a former output folder](bug-new-correction-overlooks-the-download.md)
- [A correction waited for the room of the version that it replaced](bug-new-correction-without-room.md)
- [Counts that did not end: many watchers, and peers that keep restarting](bug-new-counts-that-do-not-end.md)
- [A peer aborted as it ended](bug-new-crash-at-exit.md)
- [A crowd choked its only source, and nobody finished](bug-new-crowd-chokes-a-thin-contact.md)
- [With no cast, a crowd floods its channel (open)](bug-new-crowd-floods-a-channel.md)
- [Three finds that other fixes had cured](bug-new-cured-by-the-gate.md)
- [One export that was cut short made every later import from that stick fail](bug-new-cut-export-fails-later-imports.md)
- [An export of 0.1.0 that was cut short stayed readable, and `export` gave 0](bug-new-cut-export-stays-readable.md)
- [A seed that was damaged after `complete` was shown as `checking`, and is not fetched](bug-new-damaged-seed-shown-as-checking.md)
- [A database with two names lost rows](bug-new-database-with-two-names.md)
- [A second publisher whose record was deleted passed for the only one](bug-new-deleted-record-makes-an-only-publisher.md)
- [An interrupted demo blamed a peer that it had only just started](bug-new-demo-interrupted-at-a-start.md)
- [Ditto marks swallowed a row of a roster](bug-new-ditto-marks-swallow-a-row.md)
- [A very small `--down` is exceeded while a peer meets its neighbours (fixed in part)](bug-new-down-exceeded-at-the-start.md)
- [A peer did not start while the share of its output folder hung](bug-new-drives-number-hangs-the-start.md)
- [`discarded` blamed a lack of room on a roomy disk](bug-new-drop-blames-room.md)
- [A download that an earlier release had only just begun goes to `_aside` (open)](bug-new-earlier-releases-fresh-download-goes-aside.md)
- [A program that came before its database deleted other programs' log](bug-new-early-program-deletes-the-log.md)
- [`complete` came for a file that had been edited during a slow switch](bug-new-edit-during-a-slow-switch.md)
- [A withdrawn bundle that came back with one file edited or missing stayed, with a go](bug-new-edited-withdrawn-backup-gets-a-go.md)
- [A reader of an empty file, or a program of an earlier version's, deleted a new database's log](bug-new-empty-file-outlives-its-version.md)
- [An encrypted database lost rows](bug-new-encrypted-database.md)
- [A full disk cut an event and lost a `discarded`](bug-new-events-cut-on-full-disk.md)
- [Three of the peer's events had no `uptime_s`](bug-new-events-without-uptime.md)
- [`--exclude` left too little out, or too much](bug-new-exclude-claimed-by-a-namesake.md)
- [`--exclude` missed a path that starts from the current folder](bug-new-exclude-from-current-folder.md)
- [An exclusion hid an output folder from publish](bug-new-excluded-mark-of-output.md)
- [A withdrawal was skipped, and called done, when something was in the way](bug-new-excluded-out-ignores-withdrawal.md)
- [Two kinds of pattern left nothing out](bug-new-exclusions-that-missed.md)
- [`--exit-when-complete` removed its only bundle and gave 0](bug-new-exit-0-after-a-late-withdrawal.md)
- [A peer announced the loss of its copy, and exited with 0](bug-new-exit-0-after-a-loss-while-leaving.md)
- [A hook that changed an installed file gave 0 and a GO](bug-new-exit-0-after-hook-changed-files.md)
- [`--exit-when-complete` gave 0 without a bundle that had been published again](bug-new-exit-0-without-a-bundle-that-came-back.md)
- [A laptop once exited behind two relays while the publisher was paused](bug-new-exit-behind-two-relays.md)
- [`--exit-when-complete` waited for ever](bug-new-exit-never-comes.md)
- [`export` erased a copy that was under way, and judged by a lock what was sealed](bug-new-export-erased-a-copy-under-way.md)
- [`export` forgot damage that it had found](bug-new-export-forgets-its-finding.md)
- [An export found a copy damaged, and the machine went on counting](bug-new-export-kept-damage-to-itself.md)
- [`export` gave 0 for a stick with nothing for the machines outside a trial](bug-new-export-omits-the-version-for-the-rest.md)
- [An export that an update overtook blamed a file](bug-new-export-overtaken.md)
- [A gateway that had faded was noticed up to 3 s late](bug-new-faded-gateway-noticed-late.md)
- [A failed sync discarded what a publisher could copy again](bug-new-failed-sync-discards-local-copy.md)
- [A version that was fallen back on counted some packets twice](bug-new-fallback-counts-packets-twice.md)
- [Dates went back after a fall-back](bug-new-fallback-dates.md)
- [Saved packets were deleted on the news of a version that nobody holds](bug-new-fallback-packets.md)
- [A cast kept to beacons that were not there](bug-new-false-beacons.md)
- [Faults that came with following a moved output folder, and with keeping room over a restart](bug-new-faults-of-following-a-move.md)
- [Four faults that the fixes of the go brought](bug-new-faults-of-the-fresh-go.md)
- [What testers found in the last fixes](bug-new-faults-of-the-last-fixes.md)
- [What `verify` found on a full disk was forgotten](bug-new-finding-on-a-full-disk.md)
- [The first correction of the largest bundle waited for a whole round of a broadcast](bug-new-first-correction-waits-on-a-broadcast.md)
- [A laptop that was started five times got NO-GO on the publisher's machine](bug-new-five-starts-cost-a-go.md)
- [`kestrel fleet` said that no peer runs beside one that had just started](bug-new-fleet-misses-a-peer-that-has-just-started.md)
- [What a reading had found did not count](bug-new-found-flaws-did-not-count.md)
- [A laptop that was once started on a full disk did not count when it was off](bug-new-full-disk-start-costs-a-go.md)
- [On a full stick, `export` built an update on a withdrawn version](bug-new-full-stick-builds-on-a-withdrawn-export.md)
- [With very many stuck versions, status passed old ones](bug-new-full-stuck-list.md)
- [Six gaps around `key replace`](bug-new-gaps-around-a-replacement.md)
- [Gaps in the fixes of a wrong exit code of 0](bug-new-gaps-in-the-fixes-of-exit-codes.md)
- [Five gaps in the way back](bug-new-gaps-in-the-way-back.md)
- [Databases that the gate did not guard](bug-new-gaps-of-the-gate.md)
- [A gateway waited for a segment that a faded member had claimed](bug-new-gateway-waits-for-faded-claim.md)
- [A gateway's own queue held its cast at whatever rate it had](bug-new-gateways-queue-holds-its-cast.md)
- [`status` counted the bytes of a version that was gone](bug-new-ghost-of-a-withdrawn-version.md)
- [GO beside a clone that is not ready, while its link fades](bug-new-go-beside-a-clone-that-fades.md)
- [A go beside a cloned standby whose publication was ignored](bug-new-go-beside-a-cloned-standby.md)
- [The fleet gave a go for the old version when the publisher had lost the new one's ledger](bug-new-go-beside-a-lost-ledger.md)
- [A publisher that could not read its last ledger stood for the version before](bug-new-go-beside-an-unreadable-ledger.md)
- [A link to the state folder's drive hid that the drive was missing](bug-new-go-through-a-link-to-a-missing-drive.md)
- [`kestrel fleet` said go while the drive of its state folder was away](bug-new-go-with-the-state-drive-away.md)
- [GO from a watcher that only a part of the fleet served](bug-new-half-served-watcher.md)
- [An idle writer that the peer could not see committed to the new version's log](bug-new-hidden-writer-joins-new-log.md)
- [Another user's open file is set aside](bug-new-hidden-writer-set-aside.md)
- [`key replace` hid an honest version of an earlier release](bug-new-honest-old-version-hidden.md)
- [A hook that exited with 255 was given up](bug-new-hook-255-given-up.md)
- [A run counted though another mount covered its files](bug-new-hook-counted-under-another-mount.md). **Superseded** by [Doubt voids a command's run](../design/app/doubt-voids-a-run.md)
- [A run counted though its files were away](bug-new-hook-counted-without-its-files.md)
- [`--on-complete` began for a version that the machine knew to be withdrawn](bug-new-hook-for-a-withdrawn-version.md)
- [A waiting hook ran on the next version](bug-new-hook-on-the-next-version.md)
- [An installed version got no `--on-complete` command](bug-new-hook-skipped-after-an-earlier-one.md)
- [The fleet did not hear of a hook that succeeded during a stop](bug-new-hook-success-at-stop.md)
- [A success that named no folder counted for every folder](bug-new-hook-success-with-no-home.md)
- [A hung share held up the hooks of other bundles](bug-new-hung-share-holds-up-hooks.md)
- [Each update left a copy of an untouched database in `_aside`](bug-new-idle-journal-set-aside.md)
- [`import` called a withdrawn bundle complete](bug-new-import-calls-withdrawal-complete.md)
- [An import made the peer forget its drive](bug-new-import-forgets-drive.md)
- [An import made the peer forget how its output folder is spelt](bug-new-import-forgets-the-peers-link.md)
- [`import` installed a withdrawn or an older version beside damage](bug-new-import-goes-back.md)
- [`import` ignored the word of an export that it did not install](bug-new-import-ignores-what-it-does-not-install.md)
- [`import` passed over an export](bug-new-import-missed-exports.md)
- [An import replaced the files under a running hook](bug-new-import-under-a-hook.md)
- [A restarted peer did not serve its installed version](bug-new-installed-version-not-served.md)
- [An interface whose name has capitals could not be named](bug-new-interface-name-in-lower-case.md)
- [Other users read past the stopper of a journal](bug-new-journal-stopper-unseen-by-other-users.md)
- [A keeper that stopped took a laptop's loss with it, and finished laptops fell off the list](bug-new-keeper-stops-with-bad-news.md)
- [A large download ate the room that was kept for a small one](bug-new-kept-room-is-eaten.md)
- [init wrote a key that every user could read](bug-new-key-open-on-exfat.md)
- [A kill after the exchange left a reader's index to the new file](bug-new-kill-leaves-readers-index-to-new-file.md)
- [Machines on one LAN with different IPv4 networks did not find each other](bug-new-lan-with-two-ipv4-networks.md)
- [A version's number above 32 bits could be published, but not asked for](bug-new-large-number-cannot-be-asked-for.md)
- [A laptop's last card objected to the version that had settled its protest](bug-new-last-card-objects-to-the-answer.md)
- [Open: of two clones that go off together, the last speaks for both](bug-new-last-clone-speaks-for-both.md)
- [One `fleet` command dropped what another had heard](bug-new-last-command-drops-bad-news.md)
- [A command's last lines were dropped in silence](bug-new-last-lines-of-a-hook.md)
- [A late correction never fits (open)](bug-new-late-correction-does-not-fit.md)
- [A restored laptop went back a version if its drive came late](bug-new-late-drive-after-a-restore.md). **Superseded** by [A drive's own record outranks the state folder's](../design/store/a-drive-says-what-it-holds.md)
- [A version was thrown away if its drive was late after a crash at the switch](bug-new-late-drive-after-switch.md)
- [A reader that came at the switch got the log of a writer of the new file](bug-new-late-reader-gets-no-stoppers.md)
- [A reader that came at the switch read without the old log](bug-new-late-reader-without-the-log.md)
- [The view had no loss for a listener](bug-new-listener-shows-no-loss.md)
- [An update with no patch began from zero at each restart](bug-new-lists-of-chunks-start-from-zero.md)
- [A backup of a running laptop, once started elsewhere, spoke for that laptop](bug-new-live-backup-speaks-for-its-laptop.md)
- [Open: an image of a running laptop with the same marks speaks for that laptop](bug-new-live-image-speaks-for-its-laptop.md)
- [The log's reader could hold up or kill a command](bug-new-log-reader-holds-up-a-hook.md)
- [A lone database left its index or its journal behind](bug-new-lone-database-leaves-a-companion-behind.md)
- [A bundle of one database was switched beside the old log when the disk refused a stopper](bug-new-lone-database-switched-without-stopper.md)
- [A bundle of one database met the wrong log](bug-new-lone-file-and-wrong-log.md)
- [A loss was never announced if the events went to the full disk](bug-new-loss-unheard-on-a-full-disk.md)
- [A fleet waited for ever for a patch that nobody had](bug-new-lost-patch-awaited-for-ever.md)
- [GO though a publication lost while it was being recorded](bug-new-lost-publication-unread.md)
- [Five ways to drop out of a verdict](bug-new-machines-left-out-of-a-verdict.md)
- [Over 1,000 own files with withdrawn names and sizes prevented a go](bug-new-many-own-files-prevent-a-go.md)
- [A long run of trials passed for a second publisher](bug-new-many-trials-draw-a-protest.md)
- [A kill and then a power cut parted a log from its database in `_aside`](bug-new-memo-goes-too-early.md)
- [The metrics count nothing after a restart](bug-new-metrics-fall-to-zero.md)
- [Modes that the owner had not set were taken for wishes](bug-new-modes-that-nobody-wished.md)
- [The state `modified` outlasts its cause](bug-new-modified-sticks.md)
- [Open: a laptop whose folders were moved to another disk may not count while it is off](bug-new-moved-folders-cost-a-go.md)
- [A moved output folder was taken for another one](bug-new-moved-output-folder.md)
- [A publisher with a copy in `OUT` ignored the new place of unchanged files](bug-new-moved-publication-with-a-copy.md)
- [A member that offered data and sent none was not always named](bug-new-mute-holder-not-named.md)
- [A machine stood in for another of the same name](bug-new-namesake-stands-in.md). **Superseded** by [No key stands in for another](../design/fleet/no-key-stands-in.md)
- [A path that dropped full packets was kept beside a sound one](bug-new-narrow-path-kept-beside-a-sound-one.md)
- [Open: a laptop whose network card has a new address may not count while it is off](bug-new-new-card-address-costs-a-go.md)
- [After `key replace`, a colleague's old version won](bug-new-new-office-numbers-from-one.md)
- [News at the very start made a laptop give up a version that it had mostly fetched](bug-new-news-at-the-start.md)
- [On tmpfs, a mapped write went unnoticed once the inotify watches had run out](bug-new-no-inotify-watches.md)
- [A peer that started on a full disk never answered commands](bug-new-no-socket-after-full-disk.md)
- [A first `--number` replaced a colleague's fix under a go](bug-new-number-passes-a-colleague.md)
- [A fleet that numbers by date could never roll back](bug-new-numbered-version-had-no-way-back.md)
- [An export of 0.1.0 stayed readable beside a new one](bug-new-old-export-stays-clear.md)
- [A command that had failed under 0.1.0 counted as a success](bug-new-old-hook-record-after-import.md)
- [An older withdrawn version came back from a backup, with a go](bug-new-older-withdrawn-version-returns.md)
- [Every build called itself 0.1.0](bug-new-one-number-for-all-releases.md)
- [A tree without a record was deleted unread](bug-new-only-staged.md)
- [A database that its user moved while it was open](bug-new-open-database-moved-away.md)
- [A program's open file was left to a staged tree, and deleted with it](bug-new-open-file-left-to-a-staged-tree.md)
- [A folder that was opened again is closed after the state is lost](bug-new-opened-folder-closed-after-state-loss.md)
- [One outage ended the fetching of an earlier version through a relay](bug-new-outage-ends-a-relayed-stopgap.md)
- [An outage turns an update into a full download](bug-new-outage-makes-full-download.md)
- [An overtaken version gets its command but no `complete` event (open)](bug-new-overtaken-version-not-announced.md)
- [Publishing what was being fetched set the peer's own download aside](bug-new-own-download-set-aside.md)
- [A user's own file was deleted for a stopper](bug-new-own-file-deleted-for-a-stopper.md)
- [After a second withdrawal, any file under the name prevented a go](bug-new-own-files-after-two-withdrawals.md)
- [A user's own folder was taken for a withdrawn copy on the word of one segment](bug-new-own-folder-taken-for-a-withdrawn-one.md)
- [A test of the page failed now and then, through no fault of the peer](bug-new-page-test-failed-once.md)
- [A pattern was read in two ways at once](bug-new-pattern-with-two-meanings.md)
- [`publish` refused to sign beside a paused peer](bug-new-paused-peer-other-mounts.md)
- [`fleet --wait` said GO on waking](bug-new-paused-wait-says-go.md)
- [On a full disk, progress stayed below what status had shown](bug-new-progress-behind-status.md)
- [Progress that a version borrowed from its twin fell back to nothing](bug-new-progress-borrowed-from-a-twin-falls.md)
- [The peer's own pruning failed its `--on-complete` command](bug-new-pruning-fails-the-command.md)
- [A publication beside a peer of the first release left a go for the old version](bug-new-publish-beside-the-first-release.md)
- [`publish` gave 2 when its peer dropped the new record](bug-new-publish-loses-its-record.md)
- [Publishing over a damaged record, and `--number` after a withdrawal](bug-new-publish-over-damaged-record.md)
- [A killed publisher no longer served the version for the rest](bug-new-publisher-hides-the-version-for-the-rest.md)
- [A publisher whose trial was replaced prevented a go](bug-new-publisher-with-a-replaced-trial.md)
- [A publisher whose folder was gone never recovered](bug-new-publisher-without-source.md)
- [A peer whose drive was pulled was named as a culprit](bug-new-pulled-drive-named-culprit.md)
- [A purge of the package disabled the stick's service](bug-new-purge-beside-stick.md)
- [A peer would not start on an output folder that had become read-only](bug-new-read-only-out-at-start.md)
- [A reader that comes at a switch, and a kill just after it](bug-new-reader-at-a-killed-switch.md)
- [A read-only connection could read a mix of two versions](bug-new-reader-joins-new-log.md)
- [A test of a reader raced the peer's next try](bug-new-reader-test-raced-the-next-try.md)
- [Three ways in which readers were shut out of a public version](bug-new-readers-shut-out.md)
- [A stick-fed laptop that refused a rollback needs `--number` (open)](bug-new-refused-rollback-needs-a-number.md). **Superseded** by [A rollback is the publication of a stored version](../design/store/rollback-names-its-version.md)
- [Work in a tree that could not be removed went unnoticed](bug-new-refused-tree-unwatched.md)
- [An installation after a removal left the service disabled](bug-new-reinstall-stays-disabled.md)
- [A program that opened its database by a relative name lost rows](bug-new-relative-name.md)
- [A relay that had just started confirmed an old version](bug-new-relay-confirms-at-its-start.md)
- [A relay or a broadcast did not count as a way to get the last whole version](bug-new-relay-or-broadcast-is-no-supply.md)
- [A relay kept its memory for a segment that nobody could finish](bug-new-relay-waits-for-its-own-part.md)
- [A renamed folder reached `_aside` linked to installed files](bug-new-renamed-folder-stays-linked.md)
- [A repaired file was dated before the edit](bug-new-repair-date.md)
- [A repair deleted the update's patch](bug-new-repair-deletes-the-patch.md)
- [A repair that went ahead of a slow update harmed that update](bug-new-repair-harms-update.md)
- [A needless repair waited for a database, and prevented a go](bug-new-repair-waits-though-file-is-back.md)
- [Unchanged publications gave a lasting false NO-GO](bug-new-repeats-in-heads.md)
- [The name of a replaced file was given out twice](bug-new-replaced-name-given-twice.md)
- [Each restart gave a hanging command ten more minutes](bug-new-restart-lengthens-a-hooks-hold.md)
- [The restart that the gate asked for proved nothing](bug-new-restart-proves-nothing.md)
- [A laptop that was often restarted was turned away by its only contact](bug-new-restarted-laptop-is-told-to-come-back.md)
- [A restored publisher was told to publish its old version again](bug-new-restored-publisher-told-to-roll-back.md)
- [A machine that a thief had revoked served a lost laptop again](bug-new-revoked-machine-drops-other-revocations.md)
- [`rollback` on a restored publisher sent older content](bug-new-rollback-by-a-backup.md). **Superseded** by [A rollback is the publication of a stored version](../design/store/rollback-names-its-version.md)
- [`rollback` ended a trial, and left the bad version on all machines](bug-new-rollback-ends-the-wrong-change.md)
- [`rollback` skipped the versions that `--number` had passed](bug-new-rollback-over-skipped-versions.md). **Superseded** by [A rollback is the publication of a stored version](../design/store/rollback-names-its-version.md)
- [`rollback` overlooked a version that `status` showed](bug-new-rollback-overlooks-a-stuck-version.md)
- [`rollback` brought back withdrawn or stale files](bug-new-rollback-passes-an-overruled-version.md)
- [A rollback and the version that it had missed split the fleet](bug-new-rollback-splits-the-fleet.md). **Superseded** by [A rollback is the publication of a stored version](../design/store/rollback-names-its-version.md)
- [Room went to the wrong bundle, or stayed with one that did not need it](bug-new-room-goes-to-the-wrong-bundle.md)
- [A save by rename closes the signed file](bug-new-save-by-rename-closes.md)
- [The switch overwrote a file that a program had just saved](bug-new-save-into-a-free-name-overwritten.md)
- [Sealing an old export deleted a user's files, and could leave readable bytes unnamed](bug-new-sealing-deleted-notes.md)
- [A long search of the old files was blamed on the neighbours](bug-new-search-blamed-on-neighbours.md)
- [A search for secrets that gave up counted as clean](bug-new-search-for-secrets-gave-up.md)
- [The search for secrets took quadratic time](bug-new-search-for-secrets-was-quadratic.md)
- [A withdrawal overlooks a second drive that `import` has used (open)](bug-new-second-drive-of-an-import.md)
- [`--exit-when-complete` gave 0 on the word of a peer that could not know](bug-new-second-publisher-vouches.md)
- [An update for other machines failed a good import](bug-new-second-update-fails-an-import.md)
- [A secret before or after an archive was signed](bug-new-secrets-beside-an-archive.md)
- [A seed in the way of an update was blamed on the disk](bug-new-seed-in-the-way-blamed-on-the-disk.md)
- [Open: a short run that finished may not count in a watch that was under way](bug-new-short-run-costs-a-go.md)
- [A run that had ended hid a short run just after it, which had failed](bug-new-short-run-hidden-by-a-stale-entry.md)
- [The shrink check counted bytes that were gone](bug-new-shrink-check-fooled.md)
- [An idle signed log kept a stopper from its place](bug-new-signed-log-kept-a-stopper-out.md)
- [An untouched signed `-wal` goes to `_aside` after a kill (open)](bug-new-signed-log-set-aside-after-kill.md)
- [A broadcast with no files to send told its listeners of no withdrawal or replaced key](bug-new-silent-broadcast-ends-nothing.md)
- [Laptops stayed on a very slow cast beside a fast holder](bug-new-slow-caster-keeps-its-crowd.md)
- [A slow start used up the search of `--exit-when-complete`](bug-new-slow-start-ends-the-search.md)
- [A very small `--up` shut out every handshake, and split the fleet](bug-new-small-up-shut-out-handshakes.md)
- [Staged segments were lost with their ledger](bug-new-staged-bytes-without-a-ledger.md)
- [A bundle that is closed during an update stays readable](bug-new-staged-tree-readable.md)
- [A stale repeat flooded the fleet, and a restart forgot a fresh one](bug-new-stale-repeat-floods.md)
- [A state folder began afresh in a bare mount point](bug-new-state-in-bare-mount-point.md)
- [`status` did not say that its machine was shut out](bug-new-status-hides-a-revocation.md)
- [`status` said "No bundles yet." when the only publication was lost](bug-new-status-hides-the-only-lost-publication.md)
- [`status` said that a removed version stays installed](bug-new-status-names-removed-version.md)
- [Status says 0 for a ledger that it cannot read](bug-new-status-zero-on-failing-disk.md)
- [A stick that has a folder named `Head` cannot be imported](bug-new-stick-with-head.md)
- [An older version took the newest one's room](bug-new-stopgap-takes-the-room.md)
- [A stopper was installed with the staged tree](bug-new-stopper-installed-with-its-tree.md)
- [A stuck bundle's segments kept other bundles out of memory](bug-new-stuck-bundle-keeps-the-memory.md)
- [A machine that had taken a bundle over passed for the only publisher](bug-new-takeover-under-an-earlier-release.md)
- [A peer starved TCP on a short queue (fixed in part)](bug-new-tcp-starved-on-a-short-queue.md)
- [A peer now and then took TCP's queue for a longer path](bug-new-tcps-queue-taken-for-the-path.md)
- [System tests that ran side by side could fail each other](bug-new-tests-shared-mounts-and-ports.md)
- [A thief's version made a publisher forget a colleague's withdrawal](bug-new-thief-hides-a-colleagues-withdrawal.md). **Superseded** by [The first version after a key's replacement upholds every floor](../design/store/a-thiefs-floor-is-upheld.md), [After a key's replacement, only what a trusted head vouches for is shown or kept](../design/store/after-a-key-replacement.md)
- [A thief's high number on a machine that was off prevented a go](bug-new-thiefs-number-prevents-a-go.md)
- [Machines that a thief had revoked shut each other out after `key replace`](bug-new-thiefs-victims-shut-each-other-out.md)
- [The view briefly took a camp's thin link for heavy loss](bug-new-thin-link-called-lossy.md)
- [A neighbour's thin uplink throttled a sound link for 20 s](bug-new-thin-neighbour-throttles-a-link.md)
- [A listener with a tight disk dropped every packet of an urgent bundle](bug-new-tight-listener-drops-a-second-bundle.md)
- [A power cut brought back an old tree without its record](bug-new-tree-outlives-its-record.md)
- [A trial after a withdrawal misled the verdict in both ways](bug-new-trial-after-a-left-out-withdrawal.md)
- [A trial for others excused a damaged export](bug-new-trial-excuses-a-damaged-export.md)
- [A trial that a thief had replaced passed for ignored](bug-new-trial-forgotten-in-a-theft.md)
- [A box on trial served a new laptop nothing](bug-new-trial-on-the-box-starves-the-rest.md)
- [A trickling patch kept a camp from a courier's whole version](bug-new-trickling-patch-hides-a-courier.md)
- [One failed read, or an import, lost a revocation](bug-new-trust-file-forgotten.md)
- [Two simulator tests have no margin (open)](bug-new-two-tests-have-no-margin.md)
- [A switch that was moved back lost rows and edits, and never came](bug-new-undone-switch.md)
- [A withdrawn version that the machine never had got a go](bug-new-unknown-withdrawn-version-gets-a-go.md)
- [A file that could not be read was called "added or changed"](bug-new-unread-file-called-changed.md)
- [An unreadable record ran a command again and again](bug-new-unreadable-success-loops-a-hook.md)
- [Writes that were never recorded kept a version out](bug-new-unrecorded-writes-take-the-room.md)
- [A file from an archive closed the bundle to other users](bug-new-untarred-file-closes-the-door.md)
- [An untrusted version stayed shown after the state folder was lost](bug-new-untrusted-version-after-a-lost-state-folder.md)
- [`export --update` wrote nothing of a first version](bug-new-update-export-of-a-first-version.md)
- [An upgraded laptop that was seen ready stopped counting when it was off](bug-new-upgraded-laptop-stops-counting.md)
- [A publisher upgraded from 0.1.0 cannot withdraw on a full disk](bug-new-upgraded-publisher-cannot-withdraw.md)
- [An urgent version waited for a stopgap after its holder had come back](bug-new-urgent-version-waits-for-a-stopgap.md)
- [A laptop that had a thief's version does not get the valid one back](bug-new-valid-version-does-not-return.md)
- [What `verify` found beside a frozen peer was forgotten](bug-new-verify-beside-a-frozen-peer.md)
- [`verify` did not name withdrawn files once their name was published again](bug-new-verify-beside-withdrawn-files.md). **Superseded** by [One test for withdrawn files, by place](../design/store/withdrawn-files-by-place.md)
- [Three versions that a verdict did not count](bug-new-versions-that-a-verdict-missed.md)
- [An update that waited for a database kept another bundle from its room](bug-new-waiting-update-keeps-old-tree.md)
- [Sealing an old export mishandled the files that it had just learnt to keep](bug-new-what-sealing-carried-over.md)
- [What the output folder passed on was taken for the owner's wish, and the other way round](bug-new-wish-or-heritage.md)
- [`withdraw` failed while root's reserve was in use](bug-new-withdraw-fails-in-roots-reserve.md)
- [`withdraw` failed on a full disk](bug-new-withdraw-without-room.md)
- [Two faults of a withdrawal beside another version](bug-new-withdrawal-beside-other-versions.md)
- [An old withdrawal moved a user's own folder aside](bug-new-withdrawal-carried-out-twice.md)
- [`status` omits what a withdrawal set aside](bug-new-withdrawal-hides-aside.md)
- [A withdrawal left the log of a lone database behind for a moment](bug-new-withdrawal-leaves-lone-log-behind.md)
- [A kill in a withdrawal parted a lone database from its log](bug-new-withdrawal-parts-lone-log.md)
- [A withdrawn version came back after a publisher was restored](bug-new-withdrawn-after-restore.md)
- [A withdrawal that could not be undone let a program through to the wrong log](bug-new-withdrawn-file-made-anew.md)
- [A withdrawn seed at OUT/NAME got a go](bug-new-withdrawn-seed-in-out.md)
- [Untouched files of a withdrawn version were kept in `_aside`](bug-new-withdrawn-tree-loses-its-successor.md)
- [Peers left a working UDP path for TCP](bug-new-working-udp-left-for-tcp.md)
- [A write just before a replaced file is removed is lost](bug-new-write-before-removal.md)
- [Nightly pushes made the office object](bug-nightly-pushes-filled-the-repeats.md)
- [No push worked after `key replace --drop`](bug-no-push-after-a-dropped-bundle.md)
- [One unreadable sector in an old version's record stopped every signing command](bug-old-unreadable-record-stops-publishing.md)
- [An old withdrawal prevented a go after `key replace`](bug-old-withdrawal-prevents-a-go.md)
- [Withdrawals of an earlier build no longer stopped a push](bug-older-withdrawals-no-longer-stopped-a-push.md)
- [Beside a new first contact, `key replace --drop maps` hid every other bundle too](bug-one-drop-hid-every-bundle.md)
- [One edited file stopped the serving of its bundle, and a start gave 404](bug-one-edit-stopped-served-files.md)
- [One bad sector took all copies of the identity](bug-one-sector-held-the-whole-identity.md)
- [OpenVPN's kernel device was bypassed](bug-openvpn-in-the-kernel-is-bypassed.md)
- [A push that overlapped another skipped the check for a shrunken bundle](bug-overlapping-push-skipped-its-check.md)
- [`rollback` did not undo a promotion on a second machine, or itself during a trial](bug-p1-rollback-after-a-trial.md)
- [Publications that no head names any more passed for ignored](bug-p2-false-alarms-after-a-restore.md)
- [Bug P6: paused laptops kept a cast at full rate](bug-p6-paused-laptops-keep-a-cast.md)
- [An outdated export made a good `import` exit with 1](bug-p7-outdated-export-fails-an-import.md)
- [P8: smaller faults of the page, and a roster's title](bug-p8-smaller-faults-of-the-page.md)
- [A cast filled the memory of a far laptop with a slow disk](bug-packets-for-the-log-were-not-counted.md)
- [The page's verdict did not say what it covered](bug-page-did-not-say-what-it-covers.md)
- [A viewer was refused, and a probe let a resume mix versions](bug-pieces-were-taken-for-downloads.md)
- [A player cannot seek in a served file after an update](bug-player-cannot-seek-after-an-update.md)
- [A promotion set a trial machine's progress back to nothing](bug-promotion-lowered-progress.md)
- [A proxy's buffers carried data past the hours](bug-proxy-holds-data-past-the-hours.md)
- [A proxy's settings could strand a laptop](bug-proxy-settings-strand-a-laptop.md)
- [The peer's own pruning voided a long command](bug-pruning-voids-a-long-command.md)
- [A publisher was told to delete the folder of another bundle](bug-published-folder-named-as-a-withdrawn-seed.md)
- [A publisher installs a trial that does not name it, and runs its command on it](bug-publisher-installed-a-trial-for-others.md)
- [A publisher's new command counts without a run during its own trial](bug-publisher-on-trial-gets-a-go-with-no-run.md)
- [A publisher served its trial to every reader](bug-publisher-served-a-trial.md)
- [After `key replace --drop`, a push began again at version 1](bug-push-after-a-drop-begins-at-one.md)
- [A push after another server's trial made no patch](bug-push-after-a-trial-had-no-patch.md)
- [A push beside a peer trusted any first contact](bug-push-beside-a-peer-trusted-any-contact.md)
- [A push failed by a `stream` URL, behind a proxy, and under sudo](bug-push-by-a-url-or-under-sudo.md)
- [A push dropped `kestrel.toml`, and showed the proxy's password](bug-push-dropped-the-configuration.md)
- [A push gave 0 after it had lost](bug-push-gave-0-after-it-had-lost.md)
- [A push installed its bundle in the output folder of a stopped peer](bug-push-installed-beside-a-stopped-peer.md)
- [A push of the build before the last undoes a withdrawal (open)](bug-push-of-the-build-before-undoes-a-withdrawal.md)
- [After `--number 1` on a wiped first contact, the next push was refused](bug-push-refused-after-a-new-beginning.md)
- [A push saved its own `--only` as the machine's](bug-push-saved-its-own-only.md)
- [A push left its only copy on a metered laptop](bug-push-stranded-on-a-metered-laptop.md)
- [A push took a wiped first contact for a new fleet](bug-push-to-a-wiped-first-contact.md)
- [A repeated push undid a withdrawal, and a nightly one a rollback](bug-push-undid-a-rollback.md)
- [A push of the very files undid a withdrawal](bug-push-undid-a-withdrawal-by-another-hash.md). **Superseded** by [A push undid a withdrawal or a rollback with the same files in another packing](bug-a-push-undid-a-withdrawal-in-another-packing.md)
- [A push warned that the next version's files differ](bug-push-warned-of-the-edit.md)
- [A push with `--number` could not be repeated](bug-push-with-a-number-could-not-be-repeated.md)
- [Pushes from several state folders made `revoke NAME` ambiguous](bug-pushes-made-a-name-ambiguous.md)
- [An update stalled for good after it lost a segment that planning had found](bug-recall-waits-for-a-dropped-list.md)
- [A refused push taught a wiped first contact, which then confirmed the retry](bug-refused-push-taught-a-wiped-contact.md)
- [A signer that had never met a machine moved it back, by relabelling its earlier site](bug-relabelling-by-a-stranger-moved-a-machine-back.md)
- [A relay box refused pushes once every version had been dropped](bug-relay-box-refused-pushes-after-a-drop.md)
- [A relay box seems wiped once every version has been dropped](bug-relay-seems-wiped-after-a-drop.md)
- [A relay starved some of several equally urgent bundles](bug-relay-starves-bundles.md)
- [A power cut took back a link whose renewal had failed](bug-renewal-skipped-on-a-full-disk.md)
- [A repair waited for another bundle's command](bug-repair-waited-for-another-command.md)
- [A restarted peer counted before it had read its files](bug-restarted-peer-counted-unread.md)
- [The only publisher passed for one of several after a restore](bug-restored-publisher-passes-for-two.md)
- [A restored state folder showed the thief's version again](bug-restored-state-showed-a-thiefs-version.md)
- [A resumed download was half of each version](bug-resumed-download-mixed-versions.md)
- [A laptop that came back had the fleet protest for a version that its own publisher had replaced](bug-returning-laptop-revives-a-settled-rivalry.md)
- [`rollback --priority` did nothing for a bundle that was once hurried](bug-rollback-ignored-its-priority.md)
- [`rollback NAME N` sent files that the fleet never had](bug-rollback-to-a-lost-version.md)
- [Rosters took the peer past 800 MB, and one sent with GET was passed over](bug-rosters-bloated-the-peer.md)
- [Bug S1: a camp stalled beside a box with a sound link](bug-s1-camp-stalls-behind-a-caster.md)
- [Bug S1, second cause: a relay's cast of an update crawled](bug-s1-needs-that-never-fit.md)
- [Three scheduled runs gave up a failing command for good](bug-s10-scheduled-runs-give-up-a-hook.md)
- [A second `key init` split the fleet, and nothing said so](bug-s11-second-recovery-key.md)
- [Bug S2: an urgent bundle that trickled in stopped all other delivery](bug-s2-trickling-urgent-bundle.md)
- [Bug S3: a broadcast never sent one bundle while another was updated often](bug-s3-broadcast-starves-a-bundle.md)
- [A whole snapshot was ignored](bug-s4-snapshot-ignored.md)
- [Bug S5: a relay passed on nothing of a broadcast](bug-s5-relay-and-broadcast.md)
- [Bug S6: nested seeds 1086 and 1089 had not finished](bug-s6-nested-seeds.md)
- [Two bundles both waited on exFAT when their room was taken early](bug-s7-ballast-came-too-late.md)
- [Stalls of seeds, tight disks and a killed publisher](bug-s7-stalls-that-waited-for-a-person.md)
- [`withdraw` failed on a disk that had filled before any room was set aside](bug-s7-withdraw-on-a-full-disk.md). **Superseded** by [A withdrawal removes only its own spare before it is durable](../design/store/withdrawing-on-a-full-disk.md)
- [A packet log filled the disk](bug-s8-packet-log-fills-the-disk.md)
- [A rollback fetched a database that was on the disk](bug-s9-rollback-of-a-database.md)
- [Room was reckoned wrongly in four ways](bug-s9-room-reckoned-wrongly.md)
- [A second correction did not fit](bug-second-correction-does-not-fit.md)
- [Served files ignored the pause, the hours, the allowance and the cap](bug-served-files-ignored-pause-and-caps.md)
- [Each start of the service opened its folder again, and a slow start never ended](bug-service-start-reopened-its-folder.md)
- [`set` listed a setting for the start of an id, which reached nobody](bug-set-listed-a-short-id-as-in-force.md)
- [A setting by name lost to one by id, and its signer was not told](bug-setting-by-name-lost-untold-to-one-by-id.md)
- [`key list` said admitted while the peer waited](bug-settings-admitted-while-waiting.md)
- [One changed setting sent all the records again](bug-settings-all-records-again.md)
- [A cleared setting came back when a key was replaced](bug-settings-cleared-one-returns.md)
- [`set` wrote over a damaged record](bug-settings-damaged-record.md)
- [A failed command was repeated for a bundle that `only` had dropped](bug-settings-dropped-bundles-command.md)
- [`revoke` opened the fleet file to its group](bug-settings-fleet-file-opened.md)
- [`metered=false` lifted nothing](bug-settings-metered-false.md)
- [A short id reached nobody, and an id beat a later setting by name](bug-settings-name-and-id.md)
- [Settings left no room for a revocation](bug-settings-no-room-to-revoke.md)
- [A paused broadcaster held back withdrawals](bug-settings-paused-broadcaster.md)
- [Revoked and unknown machines read later settings](bug-settings-read-by-outsiders.md)
- [A relabelled site lost its settings, and could not be relabelled again](bug-settings-relabelled-site.md)
- [A relabelling moved a machine that had left the site](bug-settings-relabelling-revived-a-label.md)
- [A waiting `fleet` overlooked a setting that was signed beside it](bug-settings-signed-beside-a-wait.md)
- [A slow clock lost a setting in silence](bug-settings-slow-clock.md)
- [A new `site` or `only` halted or ended a peer](bug-settings-starting-again.md)
- [`publish` gave 0 on a relay, and on a machine that waited to be admitted](bug-signing-where-nothing-is-passed-on.md)
- [Size checks flooded a thin source](bug-size-checks-flood-a-thin-source.md)
- [A sleep passed for a round trip](bug-sleep-passes-for-a-round-trip.md)
- [A slow disk was taken for a hung one](bug-slow-disk-taken-for-a-hung-one.md)
- [A source rationed its TCP callers for good](bug-source-rations-a-tcp-crowd.md)
- [A peer took its own staged files for a user's](bug-staged-tree-taken-for-a-users.md)
- [`status` told the user to delete files that the peer was removing](bug-status-blames-files-being-removed.md)
- [Status passed a link that led to another card](bug-status-passed-a-link-to-another-card.md)
- [`status` showed 0 bytes of a withdrawn version that was all there](bug-status-zero-for-a-placed-tree.md)
- [A swapped drive kept a withdrawn folder that an early release had installed](bug-swapped-drive-kept-a-real-folder.md)
- [A test demanded `complete` for a copy that a program had already changed](bug-test-complete-beside-clerks.md)
- [Two tests failed once each on a crowded machine](bug-test-two-races-under-load.md)
- [23 tests of ignored publications were overwritten](bug-tests-of-ignored-publications-were-overwritten.md)
- [On NTFS the name was missing in the first update after the upgrade](bug-the-name-was-missing-on-ntfs.md)
- [In a fleet with many bundles, the urgent one was told last](bug-the-newest-version-was-told-last.md)
- [The new key carried out a thief's withdrawal](bug-thiefs-withdrawal-outlived-its-key.md)
- [A small trial let a wrong folder replace a whole bundle](bug-trial-lifted-the-shrink-guard.md)
- [A publisher's command waited for files that its trial had replaced](bug-trial-took-the-folder-that-a-command-needed.md)
- [A peer ended when it turned to TCP with no thread or descriptor to spare](bug-turn-to-tcp-ends-a-peer.md)
- [Two losses that another symbol size showed](bug-two-losses-that-another-symbol-size-showed.md)
- [Two waits in the choice of a target](bug-two-waits-in-the-choice-of-a-target.md)
- [A rollback that a withdrawal overruled left its files in the state folder](bug-unaware-rollback-left-its-files.md)
- [With `--only` and a lost state folder, withdrawn files stayed under a go (open)](bug-unrecorded-files-of-a-bundle-left-out.md). **Superseded** by [One test for withdrawn files, by place](../design/store/withdrawn-files-by-place.md)
- [Publishing a name again gave a go over withdrawn files that had no record (open)](bug-unrecorded-files-under-a-republished-name.md). **Superseded** by [One test for withdrawn files, by place](../design/store/withdrawn-files-by-place.md)
- [The cap on sending did not hold over TCP](bug-up-cap-over-tcp.md)
- [An update passed an open database in a folder that the peer cannot list](bug-update-passed-a-database-in-an-unlisted-folder.md)
- [An update passed an open database of another user](bug-update-passed-another-users-database.md)
- [An update stick failed on a swapped drive that had its base](bug-update-stick-failed-on-a-swapped-drive.md)
- [An update waits for a database that only it brings](bug-update-waits-for-a-database-that-it-brings.md)
- [An uplink that was dead only outwards was not left](bug-uplink-dead-only-outwards.md)
- [An urgent bundle got no room, or lost it at a correction](bug-urgent-bundle-without-room.md)
- [What `verify` found beside a stopping peer was forgotten](bug-verify-beside-a-stopping-peer.md)
- [`verify` blamed a sound file of another version](bug-verify-blamed-a-sound-file.md)
- [`verify` and `export` passed an old version beside a newer one](bug-verify-passed-an-old-version.md)
- [A version was replaced before its command had run](bug-version-replaced-before-its-command.md)
- [A village behind a camp barred the camp's only uplink](bug-village-bars-a-camps-dish.md)
- [A courier's spending stopped a camp](bug-visitor-spends-the-allowance.md)
- [A VPN that was reached by IPv6 counted as free](bug-vpn-by-ipv6-counts-as-free.md)
- [The file server took a VPN for the LAN](bug-vpn-counts-as-the-lan.md)
- [A VPN was bypassed](bug-vpn-is-bypassed.md)
- [A VPN lifted the allowance](bug-vpn-lifts-the-allowance.md)
- [`rollback` signed the content of two changes earlier](bug-w1-rollback-signs-stale-content.md)
- [`status` passed an old version after a kill](bug-w10-status-passed-an-old-version.md)
- [W11: a wiped and renamed laptop counted twice](bug-w11-renamed-laptop-counts-twice.md)
- [An unmounted former output folder passed for empty](bug-w12-unmounted-folder-passed-for-empty.md)
- [A bundle that `--only` left out outlived its withdrawal](bug-w13-left-out-bundle-stays-withdrawn.md). **Superseded** by [One test for withdrawn files, by place](../design/store/withdrawn-files-by-place.md)
- [A republished name hid withdrawn files](bug-w13-republished-name-hid-leftovers.md). **Superseded** by [One test for withdrawn files, by place](../design/store/withdrawn-files-by-place.md)
- [`import` installed a version that was known to be withdrawn](bug-w14-import-of-a-withdrawn-version.md)
- [W15 and P5: which names of a trial prevent a go](bug-w15-trial-that-reaches-nobody.md)
- [An older version's tree passed for the newest](bug-w16-older-tree-passed-for-newest.md)
- [`publish` signed a mix after a mapped write on tmpfs](bug-w17-publish-signs-a-mix.md)
- [A reading counted though a write was under way](bug-w17-writes-that-times-do-not-show.md). **Superseded** by [A reading waits out any write](../design/store/waiting-out-writes.md)
- [A go, though the fleet had ignored a publication](bug-w18-ignored-publication-gets-a-go.md)
- [A go without a fix whose signer was off](bug-w18-version-overruled-while-its-signer-was-off.md)
- [W19: a wiped laptop that waits got a go by its old identity](bug-w19-wiped-laptop-gets-a-go.md)
- [`rollback` signed the bad files again](bug-w2-rollback-signs-the-bad-files.md)
- [`export` gave 0 for an outdated or incomplete stick](bug-w20-export-of-an-outdated-version.md)
- [On a nearly full stick, `export` wrote an update that the laptop could not use](bug-w20-update-on-a-full-stick.md)
- [A trial was installed or kept by a machine that it did not name](bug-w21-trial-on-the-wrong-machine.md)
- [W22, and the metrics of W23: the page misled](bug-w22-page-answers-another-question.md)
- [`status` and `--exit-when-complete` passed an untrusted version](bug-w23-untrusted-version-passes.md)
- [W3: `--min-version` gave a go for laptops with no copy](bug-w3-lowest-version-with-no-copy.md)
- [W4: `--site` left out laptops when a site was spelt in two ways](bug-w4-site-spelt-in-two-ways.md)
- [W5: a roster's machine was taken for a heading or a comment](bug-w5-machine-taken-for-a-heading.md)
- [A command counted though it had read wrong bytes](bug-w6-hook-counted-on-wrong-bytes.md). **Superseded** by [Doubt voids a command's run](../design/app/doubt-voids-a-run.md)
- [Readings of any age counted after a clean stop](bug-w7-old-readings-counted.md)
- [W8: a cut-off camp got a go for old versions](bug-w8-cut-off-camp-gets-a-go.md)
- [W9: a go ignored withdrawn copies once the name was published again](bug-w9-withdrawn-copy-under-a-name-published-again.md)
- [`verify` passed a laptop that lacked a bundle, after a wider `--only` on a full disk](bug-wider-only-on-a-full-disk.md)
- [A withdrawal asked for another bundle's seed to be deleted](bug-withdrawal-named-another-bundles-seed.md)
- [On FAT, withdrawn files stayed until one run could read the largest](bug-withdrawal-on-fat-needed-a-long-run.md)
- [Withdrawn bundles cost a resting peer the square of their number](bug-withdrawn-bundles-cost-a-resting-peer-their-square.md)
- [Withdrawn files stayed on a swapped drive that came back](bug-withdrawn-files-on-a-returned-drive.md)
- [Withdrawn files stayed as the previous version](bug-withdrawn-files-stay-as-the-previous-version.md)
- [Some withdrawn seeds still got a go](bug-withdrawn-seeds-that-nothing-names.md)
- [Bugs that were known only by reading had no tests](bugs-known-by-reading-had-no-tests.md)
- [A camp stayed on a slow cast while a faster way stood idle](camp-stayed-on-a-slow-cast.md)
- [A capped box lost the gateway's job for good](capped-box-lost-the-job-for-good.md)
- [A peer that knew it was a clone exited with 0](clone-exits-with-0.md)
- [With no peer on the machine, `fleet` and `revoke` use no TCP (open)](commands-with-no-peer-use-no-tcp.md)
- [A finished courier never fed a camp that was at rest](courier-never-fed-a-resting-camp.md)
- [Dead packets kept the last ledger off a full disk](dead-packets-kept-the-last-ledger-off-a-full-disk.md)
- [On a disk with no holes, dead packets kept a version from finishing](dead-packets-took-the-room-on-fat.md)
- [Members in a long run of losses took the gateway's job](deaf-members-took-the-gateways-job.md)
- [Only eight laptops that were off kept their go](eight-off-laptops.md)
- [Every new neighbour and contact was told of every bundle](every-neighbour-was-told-the-whole-past.md)
- [A first contact on the LAN keeps an idle peer from its metered uplink (open)](first-contact-on-the-lan-hides-a-metered-uplink.md)
- [A full card hid a new version from the go](full-card-hid-a-version.md)
- [A gateway gave way to a far thinner link, and stayed away](gateway-gave-way-to-a-thin-link.md)
- [A casting gateway can stay at two fifths of its link](gateway-stays-at-two-fifths-of-its-link.md)
- [A gateway whose own downlink was thin kept its job](gateway-with-a-thin-downlink-kept-its-job.md)
- [A go, and exit 0, stood over a file that had just been changed](go-over-an-unseen-edit.md)
- [A laptop with no bundle left got a go](go-with-no-bundle-left.md)
- [A head count gave GO beside a laptop that waited](head-count-beside-a-waiting-laptop.md)
- [`import` works by the square of the number of bundles (open)](import-works-by-the-square-of-the-bundles.md)
- [Laptops stayed on a cast of which they heard only the ticks](laptops-stayed-on-a-cast-that-they-could-not-hear.md)
- [A correction that was a few bytes larger never fitted](larger-correction-left-with-no-room.md)
- [The last member of a cast waited for another](last-member-waited-for-a-cast.md)
- [A caster that was stopped at regular times passed for beacons](late-caster-passed-for-beacons.md)
- [A listener does not pass on a broadcast that it does not take (open)](listener-does-not-relay-a-broadcast.md)
- [On FAT, a version's own packets could keep it out](live-packets-keep-their-version-out-on-fat.md)
- [A seed of one file is taken for any withdrawn bundle of one file (open)](lone-file-seed-is-like-every-lone-file.md)
- [A cast's long packets were dropped, and nobody acted](long-packets-of-a-cast-were-dropped.md)
- [Long runs of loss unsettled a camp](long-runs-of-loss-unsettled-a-camp.md)
- [A longer route left a crawl for good](longer-route-left-a-crawl.md)
- [A lost member of the site was not sought by another uplink](lost-member-is-not-sought-by-another-uplink.md)
- [A member of the site was not reached by a metered uplink (partly open)](member-was-not-reached-by-a-metered-uplink.md)
- [A metered uplink that passed UDP hid a free one that passed only TCP](metered-udp-hid-a-free-uplink-with-only-tcp.md)
- [A metered uplink was not tried once an outage had lasted 40 s](metered-uplink-no-longer-tried.md)
- [A metered uplink was not tried beside two dead free ones](metered-uplink-not-tried-beside-two-free-ones.md)
- [Mixed seeds wait after two withdrawals](mixed-seeds-wait-after-two-withdrawals.md)
- [The model misses a rollback that ends a publisher's lost trial (open)](model-misses-a-rollback-after-a-lost-trial.md)
- [Another site's laptop stood in for its namesake](namesake-at-another-site.md)
- [A narrow cast held up the segments that a wide one had begun](narrow-cast-held-up-wide-segments.md)
- [A parent behind a narrow path was named for not delivering](narrow-path-got-a-parent-accused.md)
- [Segments that a narrow path had begun never ended on a broadcast](narrow-segments-never-ended-on-a-broadcast.md)
- [A version that no first contact took never reached a laptop that had only TCP](no-way-to-a-holder-of-a-trial.md)
- [`only` hid a thief's version from the go](only-hid-a-thiefs-version.md)
- [Open bugs of rates, gateways and ways in had no tests](open-bugs-of-rates-and-ways-had-no-tests.md)
- [Short outages passed for a flood guard](outages-passed-for-a-flood-guard.md)
- [A packet log missed a failed sync of its whole file system](packet-log-missed-a-failed-sync-of-its-file-system.md)
- [Past ids pushed out a laptop's last word](past-ids-pushed-out-bad-news.md)
- [A trial with a patch never passed a machine between](patched-trial-stalled-at-a-go-between.md)
- [A pause left a false round trip](pause-left-a-false-round-trip.md)
- [A withdrawn bundle's pointer could come back after a failed sync and a power cut](pointer-came-back-after-a-failed-sync.md)
- [A laptop stayed on UDP behind a policer with a small bucket](policer-with-a-small-bucket-kept-udp.md)
- [A proxy on the LAN lifted the allowance and the hours](proxy-on-the-lan-lifted-the-limits.md)
- [A push gave up while it was still hearing of the fleet's past](push-gave-up-on-a-long-past.md)
- [The records of a version that never began kept its successor out](records-of-a-version-that-never-began.md)
- [A relay with full memory fetched the same segments for ever](relay-fetched-the-same-segments-for-ever.md)
- [A relay was named as a culprit for segments that it had forgotten](relay-was-blamed-for-what-it-had-forgotten.md)
- [A restarted laptop rationed its traffic like a source](restarted-laptop-rationed-like-a-source.md)
- [A kill during a correction filled an XFS disk](rewritten-clones-filled-xfs.md)
- [Room that nothing counted kept a version out](room-that-nothing-counted.md)
- [With a `User=` of one's own, the service gave its folder to `kestrel`](service-gave-its-folder-to-the-wrong-user.md)
- [Signing passed a peer of the release before](signing-passed-a-peer-of-the-release-before.md)
- [A sound, slow disk was called stuck](slow-disk-called-stuck.md)
- [A gateway with a slow disk or processor kept its job](slow-gateway-kept-its-job.md)
- [`status` went on saying "in touch"](slow-to-say-cut-off.md)
- [A sound wired box blamed its own downlink](sound-box-blamed-its-own-downlink.md)
- [Each start wrote the whole packet log again](start-rewrote-the-packet-log.md)
- [A stream leaves a dead uplink slowly (open)](stream-leaves-a-dead-uplink-slowly.md)
- [A stream on the LAN drove a peer off its only working uplink](stream-on-the-lan-drove-a-peer-off-its-phone.md)
- [A stream stayed on a metered uplink after a brief failure](stream-stayed-on-a-metered-uplink.md)
- [A stream tried only its first uplink again, and did that past a VPN](stream-tried-only-its-first-uplink-again.md)
- [A stream was split between two first contacts with one name](stream-was-split-between-first-contacts.md)
- [A thin, lossy channel fills with traffic that brings nothing (open)](thin-channel-fills-with-traffic-that-brings-nothing.md)
- [A thin policed link with jitter was flooded for good](thin-policer-flooded-for-good.md)
- [A tunnel on the laptop lifted the allowance](tunnel-on-the-laptop-lifted-the-allowance.md)
- [Two peers behind one firewall never tried TCP](two-peers-behind-a-firewall-never-tried-tcp.md)
- [Unreadable settings passed for none](unreadable-settings-passed-for-none.md)
- [Very slow disks were taken for hung ones](very-slow-disks-were-taken-for-hung.md)
- [A withdrawal that a trial had followed was not broadcast](withdrawal-under-a-trial-was-not-broadcast.md)
- [Each withdrawal took two seconds of every round of a broadcast](withdrawals-held-up-a-broadcast.md)
- [Withdrawn bundles held up every start](withdrawn-bundles-held-up-every-start.md)
- [A withdrawn seed outside the output folder got a go](withdrawn-seed-elsewhere.md)
