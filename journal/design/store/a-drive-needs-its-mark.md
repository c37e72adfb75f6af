# A card is known by its mark and its serial number together

**The problem.** A FAT, exFAT or NTFS drive was known by its serial number alone, where the peer could read that. Cards that are written from one image
share it. With the twin in the slot, a withdrawal counted as done while the first card, in a drawer, had the files.

**The rule.** A drive is the same only if it has the mark that this peer left on it, and its serial number, where that can be read, still fits. The mark's
number is new for each drive that the peer meets, and has the serial number's low half. An earlier release's mark was the serial number itself, so it still fits.

**The cost.** A card whose output folder was deleted whole has no mark, and a withdrawal now waits until its note is removed. A test asserted the opposite.
It could not stay: that card and a blank twin have the same files and the same serial number, so the peer must give both the same answer. It says no go.

| Option | Why it lost |
|---|---|
| The mark alone | `cp -a` of the output folder to a new card copies the mark, and is an ordinary way to move |
| A second mark at the top of the drive | It writes outside the folder that the peer was given, and the service may not |
| The hardware's serial number | Card readers often report their own, or none |

**What no program can tell.** A copy of the whole drive that was made after the mark is byte for byte the original with some files deleted.

## Three smaller answers that were wrong

| Fault | Rule |
|---|---|
| `import` without the peer's `--links` left the peer's link dead | The peer records its links folder, and an import keeps to that |
| A bundle that could not move at the upgrade was complete, with no link | Its link leads to `OUT/NAME` until it can move |
| After the loss of its state folder, a lone peer had "no bundles" | The search of the output folder, which looked only for a thief's versions, takes every valid head at a start |

Each had an expected failure, which now passes.
