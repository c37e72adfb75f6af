# A backup of a running laptop, once started elsewhere, spoke for that laptop

**Found by** a model testing the go. The laptop's copy was modified and it was switched off. The watcher that had seen this said GO.

**Cause.** The backup's card names the laptop's present run among its earlier ones. The watcher and the keepers took that for proof that
the laptop's run had ended first. It shows only that it began first.

**Fix.** It is proof only within one series of starts, which a copy of the files breaks, and on one machine, which an image of the disk leaves.
Otherwise keepers hold both cards, and the watcher weighs them. A run is still never put after one that names it.

**Tests.** `test_a_backup_of_a_running_laptop_does_not_speak_for_it`, and `ACopyOfARunningPeersFilesOrDiskDoesNotSpeakForIt`.

**Cost.** A laptop that was restored from a backup, and that a saved roster has as unfinished, may now count only once it is heard again.

**Still open,** in `test_open_go.py`. If the laptop then takes an update and goes off, a keeper's old card of the backup puts its copy in doubt.
Only the ages put the laptop's run last. To believe them alone would give a restored laptop its lost copy back, if one keeper's date were wrong.
An image that runs with the same marks, as a virtual machine with the same network address would, still passes for a restart. That was read, and not tried.
