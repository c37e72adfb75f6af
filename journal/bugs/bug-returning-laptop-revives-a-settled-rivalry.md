# A laptop that came back had the fleet protest for a version that its own publisher had replaced

**Found by** a model that checked recorded histories. It showed in three of four runs of one seed. It is open.

**How it showed.** Two publishers signed apart, and ended with the same files. Both published again, and the fleet had its go. A laptop that had been off
came back with an earlier version of the losing side. It, a first contact and that publisher then said `publication_ignored`, so the verdict was NO-GO.

**Cause.** Not traced. Probably later heads name only the losing side's last version, so nothing shows that the one before it was replaced knowingly.

**Test.** None. About twenty set-ups with three or four machines did not show it.
