# The reuse decides what an unfinished version keeps

**The problem.** Three releases each taught the draining of an old tree one more way to guess what a correction needs: equal hashes, then places, then landmarks.
The code that reuses bytes finds more than any of these. Whatever it could have found, and the guess had freed, was fetched again.

**The rule.** `Reuse::sources_of` says which bytes it will read for a segment, by the same look-ups that read them. An old tree keeps the sources of the missing segments, and nothing else.
Each byte of a segment has at most one source. So the kept bytes never pass the missing ones, and both trees need the room of one, in any order of arrival.

Three things follow from it.

- **Parts of segments stay.** A ledger counts only whole ones, so a start looks for remnants in the files themselves. Freed chunks read as zeros, which the cutting passes over. No format changes.
- **The room is measured.** The reservation counts the blocks that the old files really take, so what a killed peer wrote and never recorded needs no rule of its own.
- **Lists of chunks come late, or never.** Until then the bytes that they might name are doubtful. These stay while there is room, and a local copy waits for the lists. A fetched segment frees a few segments' worth.

Wanted bytes go only when the disk refuses a write although the version fits, as when kept chunks only partly fill their blocks. Then twice as much goes at each try.

| Option | Verdict |
|---|---|
| Keep whole old segments while any missing one needs a part | Not built. After files are reordered, nearly all stay to the end |
| Move every useful chunk to its final place first | Not built. It needs all lists before anything is fetched, and a broadcast has none |
| Point the reuse at the new copy of a repeated chunk | Not needed. One kept copy already stands for one missing segment |

This deleted the landmarks, the pairing by place, the allowance for overlap, and the clearing of a whole tree after eight failures.

**Btrfs** counts freed blocks only after a sync of the file system, which a drain now asks for there. A hole also frees nothing until its whole extent has gone.
So once a begun version has been refused for some seconds, the old tree gives way piece by piece.

**A disk with no holes** still hands a large file over whole. Equal segments are now shifted within it. Changed ones find their chunks only if they have not moved,
and a kill during the shift loses those that were still to move.
