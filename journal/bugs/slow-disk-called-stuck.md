# A sound, slow disk was called stuck

**Found by** a model testing weak machines. On a disk of 3 MB/s, `status` said "stuck" and the fleet's view `disk_error`.

**Cause.** A commit synced up to 64 MiB in one call, and packets in the log were not counted. A call that lasts 15 s counts as hung.

**Fix.** A commit takes 8 MiB at first, and then what the disk has lately written in 3 s, up to the same 64. Packets count too.
Watching the device's own counters was weighed. It would never call a hung call hung while another program used the disk.

**Test.** `UnsyncedData.FitsWhatASlowDiskCanSyncInTime`.

**Later.** [Disks under 0.6 MB/s](very-slow-disks-were-taken-for-hung.md) were mended too.
