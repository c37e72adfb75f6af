# Bug 25: one machine counts twice, or is credited with a copy that it has lost

**Found by** a model going through the documents' caveats.

**Twice.** A laptop that lost its state folder and came back under another name had two rows, since only the name and site joined them.
A card now carries a mark of the machine: a hash of its built-in network card's address and of the disk and path of its output folder.
Rows with one mark are treated like rows with one name. `/etc/machine-id` was not used, since clones of an image share it.

With another output folder as well it still counted twice. The card's address alone cannot be the mark, since peers on one machine each count. So there are
two more marks: the folder itself, which follows a move, and the port, of which a machine has each only once. A peer that changes its state, name, folder
and port together is a second peer by every sign, and still counts as one. That mark also needs a built-in card, a port on all addresses and Linux 5.14.

**A lost copy.** With the date set back and the count of starts lost, both put a saved card after a keeper's newer one. A card now names
its four runs before, which proves the order. A saved card no longer beats a keeper's without that proof.

The mirror case remained: the saved card has the loss, a keeper still speaks for the run before it, the count was lost and the date jumped
ahead. It looked exactly like a laptop that restarted often, finished and was packed, which must count. We wrongly guessed that only a list of all runs could
tell them apart. A count now has a random series, so one that began again is compared with no other. A card also has the laptop's own date at its start, which
catches a count that a backup set back. To be fooled now takes a restored backup, over four starts between the runs, and wrong dates on both machines.
The test is strict, and covers both kinds of count. Its set-up did not make sure that the office had the last run's card, which may be why it once passed.

**Tests.** `tests/system/test_counted_once.py`, and `NorDoBothFaultsTogether`.

**A fresh system.** A machine that changed its state, name, folder and port had only its network card left, which a second peer on that machine has too.
But peers that run side by side share a boot, and a fresh system takes a new one. So a built-in card is now a mark by itself, with a hash of the boot id.
Rows of one card and different boots are lives of one machine. `test_a_machine_with_a_fresh_system_is_known_by_its_card_alone` failed before.

**A restored backup with both dates wrong.** The count, the laptop's date and the saved roster's date then all gave the wrong order. We had looked for the
cure in the watcher, where there is none. The laptop can see the restore itself, since no program can set a file's time of change. It now notes that time in
`starts-seal`, and begins a new series if it differs. The former expected failure passes, and another test shows that seven plain restarts cost no go.

**Still open,** each with a test in `test_open_go.py`.

- A machine that changes its state, name, folder and port within one boot. It then sends just what a second peer on that machine sends, and that must count,
  so no rule can tell them apart. Without a built-in card, a reboot does not help either: a plugged-in one may have passed to another laptop.
- An image of the whole disk puts back the time of change too. With both dates wrong, a laptop that restarted often, finished and was packed looks the same.
  Only a list of all runs would tell them apart, and a card has no room for one.

**Cost.** A card grows by about 50 bytes, in tags that older readers skip. A start syncs one more small file. Of several peers on one machine, one that has been
off since an earlier boot no longer counts. A `chown` of the state folder looks like a restore, which costs a go only as a restore does.

## A new owner is no restore

**Found by** reading. After `chown -R` of its state folder and seven restarts, a finished laptop that had been seen unfinished did not count.

**Fix.** The seal also holds by the time of birth and the text of `starts`. Each start makes a new file, so a backup has neither. The test is
`test_a_laptop_that_restarted_often_since_it_was_seen_unfinished_counts[True]`, which failed before. A file system with no time of birth is as before.

**The second peer of a machine** now has its test in `test_open_go.py`. We thought of marking a peer with the boot in which its key was made. That
counts it, but a machine that is set up twice in its first boot would then count twice for good, and not only until a reboot.

**The restored image** was thought through again. One byte for each of the last 64 runs would show most forks, but only moves the limit. To doubt every run
that a card does not name would end the false go, and give a false no go to each laptop that was seen unfinished and has since been started hourly for a few days.

## A backup of hard links, and a recent image

**Found by** reading, and then shown with real peers. Each credited a laptop with a lost copy, if both dates were wrong.

- A backup made by `cp -al` keeps the very file, with its time of birth, so it passed the seal. A start now cuts the old seal short, in place, if that has a second name.
- We had thought that an image had to be over four starts old. Two were enough: the earlier card named another run under the restored run's count, and nobody
  looked. Such counts now give no order.

The tests are the cases `linked` and `imaged lately` of `test_a_restored_laptop_is_not_credited_with_a_lost_copy_though_both_dates_are_wrong`, which failed before.
The fixture in `card_test.cpp` gave each card a made-up run before it, which now reads as a restore. By default it names none.

**An older image stays open.** We built the rule that a saved card is ordered only by a card that names its run. The false go ended, and both cases of
`test_a_laptop_that_restarted_often_since_it_was_seen_unfinished_counts` failed, in which nothing at all goes wrong. So it was dropped. In both histories the watcher
holds an unfinished run 2 and a finished run 8, with the same order of dates. They differ only in which run 2 came before run 8, and a card of fixed size
cannot say that of every earlier run. The watcher's time since its boot would correct its date only until its next boot.

**A machine that is set up anew** within one boot has no fix while the peers of one machine each count. The expected failure and the case `01-7401-3` of
`test_a_machine_with_all_new_folders_is_known_by_its_card_and_port` take the very same steps, and want 2 and 3. Only the operator knows whether the first peer is meant to run again.

**Laptops that share a name** could be told apart by their built-in cards. But a spare that takes over a dead laptop's name has another card too, and would then count twice.
That trades a false alarm for a false go, so it was not built.
