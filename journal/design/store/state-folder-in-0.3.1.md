# The state and output folders, format 3 (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

What a peer keeps on its disk. [Storage](storage-in-0.3.1.md) says how it behaves. Code: `src/store/records/paths.hpp`,
`records.cpp`, `ledger.cpp` and `packet_log.cpp`.

| Path | Content |
|---|---|
| `STATE` | The peer holds a read lock (`F_OFD_SETLK`) on the folder itself. Earlier releases do not, so nothing is signed beside a peer that neither holds it nor answers a request of kind 3 |
| `STATE/lock` | Empty, with mode 0600. The peer holds its lock, which ends with the process |
| `STATE/running` | Empty, and locked by the peer too. `status` tries this one first, and `lock` only if this one is held. A starting peer replaces it if anybody else holds it. Its mode is 0644 less the peer's umask, which root's commands take from there |
| `STATE/control` | The control socket, while the peer runs |
| `STATE/identity` | The peer's 32-byte secret key, as a record, nine times. Mode 0600 |
| `STATE/stuck` | The [versions that are stuck](#stuck-versions) and whose ledgers could not say so. Always 64 KiB |
| `STATE/passed` | What the machine does and does not install. One record of kind 24, twice: the publisher's key, and then, each with a varint length, the machine's name, its patterns, and each standing head that it only passes on. Two more lists may follow, each after an empty entry, until the peer next starts: heads that `import` wanted and could not use, and the others that it has no ledger for |
| `STATE/drive` | [Where the output folder's drive is mounted](#drive), if that is not the state folder's or the system's |
| `STATE/former-drives/HASH-NUMBER/` | A note about one drive of an output folder. HASH is the first 16 digits of the SHA-256 of that folder's path. `mount-point` has the path at which it was mounted, if that is known, and an empty `drive-NUMBER` gives [its number](#drive). For a drive that was swapped, `versions` has a line `/NAME/NUMBER` for each version that it can have, lowest first. `cleared@NAME` says that no version of that bundle is left there, or none below the number in it. Numbers are hexadecimal |
| `STATE/former-drives/HASH-NUMBER/records@NAME/versions/ID/` | Hard links to `ledger`, `pages` and `slices` of a version on a swapped drive, until that is found clear |
| `STATE/former-drives/HASH-NUMBER/trees` | For a drive whose number was never known: a line `/PATH/DATES` for each installed tree. PATH lies in `OUT`. If it is no home, DATES has the dates of its files, each between a space and a comma |
| `STATE/former-drives/complete` | Empty. The folders that earlier releases left have their notes |
| `STATE/_home.NAME@HOME.log-wal`, `.log-journal` | As in `OUT/.kestrel`, if that drive has no room for them |
| `STATE/versions/ID/NAME@NUMBER` | Empty, and made after the first ledger. It names the version if its ledger is destroyed or lost |
| `STATE/versions/ID/ledger` | The version's head, place and progress. ID is its identity in hex |
| `STATE/versions/ID/pages` | One record for each [index page](../bundle/index-in-0.3.1.md). A publisher writes the whole run nine times |
| `STATE/versions/ID/slices` | [A hash of each file's part](#slices) of the segments that span several files |
| `STATE/versions/ID/bookmark` | [What a peer that was told to stop knew of the copy](#bookmark) |
| `STATE/versions/ID/flawed` | Empty, or another name of the ledger. `verify` or `export` has found the copy to differ. It goes once the ledger says so too, or the copy has proved sound |
| `STATE/versions/ID/dropped` | One record of kind 19, about files that earlier versions had and this one lacks: up to 32 of each update, and 4,096 in all. The first byte is ignored. Each file is the first 8 bytes of the SHA-256 of its size in decimal, a space and its path |
| `STATE/versions/ID/leftovers` | One record of kind 20: the text with which `status` says where withdrawn files may be left |
| `STATE/versions/ID/packets` | The saved packets of unfinished segments |
| `STATE/versions/ID/packets-heir` | The 32-byte identity of the version that has copied those packets, so that it does not copy them again. It may be deleted |
| `STATE/versions/ID/page-packets` | The saved packets of unfinished index pages, until the index is whole |
| `STATE/versions/ID/lists` | The lists of chunks that an update has fetched, as records of the kind of `pages`, until all its segments are there |
| `STATE/versions/ID/packed/N` | Segment N as it travels, only if this program's zstd cannot pack it alike, or the peer broadcasts it |
| `STATE/versions/ID/snapshot` | A published version's files laid end to end, with no header, [if it has one](../bundle/choosing-versions-in-0.3.1.md#what-a-peer-serves). It is checked at each read, and may be deleted |
| `STATE/versions/ID/snapshot-base`, `snapshot-runs` | If the snapshot has holes: a hard link to an earlier snapshot, and the runs that are read from there. That list is the byte 1, and for each run varints of the gap since the last one, of its size and of its place in the base |
| `STATE/publisher/NAME.patch/` | A patch while `publish` makes it. One that a killed command left goes with the next version or withdrawal |
| `STATE/publisher/NAME.past/N/unfinished` | The line `kestrel unfinished 1`, and as a varint the version whose content N has. It is there until the `rollback` that signs N has succeeded, and a repeat then only finishes that |
| `STATE/publisher/NAME.past/N/replaced` | For `rollback`, of a version N that was replaced here: the line `kestrel replaced 2`, its sized signed head, 1 if it was published here or else 0, a count and then the id and content hash of each version whose last change replaced it, the sized path of its files, and its sized index pages. Format 1 has only one content hash between the head and the path, and counts only where the signed ancestry bears it out |
| `STATE/publisher/NAME.past/N/bytes` | That version's snapshot. Segments that its successor has too may be left out, as holes |
| `STATE/publisher/NAME.past/N/files/NAME` | The published files of a version N that `rollback` made |
| `STATE/patches/NAME/ID/index` | The byte 1, a patch's signed head with a varint length, and its index pages likewise. ID is the first 16 digits of its identity |
| `STATE/patches/NAME/ID/data`, `packets` | Its bytes as far as they are here, and its saved packets. It has no ledger: each segment is hashed at every start. All of `STATE/patches` may be deleted |
| `STATE/patches/NAME/scratch` | What the earlier patches of a chain have made. It is removed at each start |
| `OUT/NAME` | A link with the text `_versions/NAME/HOME/NAME`. Where there are no links, the installed tree itself |
| `OUT/_versions/NAME` | The bundle's door. It and `_versions` are made 0755, with the peer's group and no access list. A private version's home is 0750 |
| `OUT/_versions/NAME/HOME/NAME` | One tree, be it a folder or a file. HOME is the version's number, a dash and 24 hexadecimal digits: 6 of a serial, 10 of the version's identity and 8 at random. The number is 0 if the tree has itself had the name `OUT/NAME`, and the identity is zeros if it is not known |
| That top's name, `.going.` and HASH | A file of that tree that is about to be deleted. HASH is the first 16 digits of the SHA-256 of its path in the tree, and a dash and its name follow if that is short. After a crash it is put back |
| `OUT/.kestrel/_home.NAME@HOME.head` | The signed head of that home's version. A peer that has no ledger of the linked home learns the version from it |
| `OUT/.kestrel/_home.NAME@HOME.kept` | One record of kind 16: the paths in that home that are somebody's work, each with a varint length |
| `OUT/.kestrel/_home.NAME@HOME.boot` | The kernel's boot ID when a file in that replaced tree first gave no proof that it has no writer. Such files are deleted only under another ID |
| `OUT/.kestrel/_home.NAME@HOME.drain` | The boot ID when the tree was adopted, or `drained` if no program had its databases open then |
| `OUT/.kestrel/_home.NAME@HOME.given` | One record of kind 17, unless everybody may read that tree: its group, the bits that the umask and the default access list closed, that list's rules, and 1 if it is private. Rules are a count, and for each 0 (a user) or 1 (a group), the ID and the bits |
| `OUT/.kestrel/_home.NAME@HOME.joined` | Empty. The logs of this adopted file have followed it |
| `OUT/.kestrel/_home.NAME@HOME.log-wal`, `.log-journal` | Copies of those logs until then, with the date of that file |
| `OUT/.kestrel/_home.NAME@HOME.closed` | An empty folder, closed to whom that tree has been seen closed |
| `OUT/.kestrel/_home.NAME@HOME.closers`, `.saved` | Texts, each ended by a zero byte: the paths of the closed entries, and the octal mode, group and path of each file that was seen saved over |
| `OUT/.kestrel/_shown.NAME@` | Where there are no links: the HOME from which `OUT/NAME` came, a line feed, and that version's signed head |
| `OUT/.kestrel/drive-NUMBER` | Empty. It marks a [drive](#drive) that has no lasting number of its own |
| `OUT/.kestrel/lock` | Keeps a second peer out of this output folder, and lists the [identities that have had it](../fleet/census-in-0.3.1.md#card). Its mode is 0600 |
| `OUT/.kestrel@NAME` | For a moment, an empty entry of a new tree. It is made here if its own folder would not pass on what `OUT` does |
| `OUT/.kestrel/NAME@ID` | The staged files, laid out as they will be installed. ID is the first 16 digits |
| `OUT/.kestrel/_staging.NAME.ID.NUMBER` | Empty, and made before that tree. Without this or a ledger, the tree is treated as replaced. With it, a later version's tree outlasts its ledger |
| `OUT/.kestrel/NAME@ID.copy`, `.spare`, `.probe` | Scratch files |
| `OUT/.kestrel/room` | Zeros or noise, which [keep room](disks-in-0.3.1.md#room) while several bundles are fetched, or a packet log is large. It may be removed at any time |
| `OUT/.kestrel/bad/NAME@NUMBER.N` | The blocks of one segment that [the disk did not keep](disks-in-0.3.1.md#bad-sectors). They go when that version is withdrawn. Earlier releases named them `N`, and those go at any withdrawal |
| `OUT/_aside/NAME-N/` | What earlier releases set aside. The peer only lists it |

`STATE/publisher`, `STATE/patches` and each `STATE/versions/ID` have mode 0700. [Other small records](host-records-in-0.3.1.md#records-in-the-state-folder) lie
in the state folder too.

A file `X.new` is an unfinished replacement of `X`, and is ignored. A version's folder counts only once it has a ledger,
which `publish` writes last. One that has had neither ledger nor label for a day is removed at the next start.

## Records

Integers are little-endian, and varints are LEB128.

| Field | Bytes | |
|---|---|---|
| magic, format | 4 | `KSR`, 3. Records of formats 1 and 2 are read too |
| length | 4 | of the body, at most 16 MiB |
| checksum | 8 | XXH3-64 of the body. Its seed is XXH3-64 of the version's identity (zeros for `identity`), seeded with the file's kind: 0 identity, 1 ledger, 2 pages, 3 packets, 4 page-packets |
| body | | |

A reader that meets a bad record moves on one byte at a time until it finds a sound one, so damage costs only the
records that it touches. Because of the seed, a record of another version or kind is never sound. Nine copies of a record
outlive damage in any eight places.

A release that changes any file here raises the format of the records that it writes. If `identity` or a ledger starts with a
higher format, and has no record of this one, every command refuses the state folder and changes nothing.

## Ledger

Each commit appends the whole ledger nine times (fewer, down to two, once it is longer than 3.6 KB). The last sound record
counts. The file is replaced at each start, after any failure, and when it passes 256 KiB.

| Field | Encoding | |
|---|---|---|
| publisher | 32 bytes | the key that signed the head. A peer ignores versions of other publishers |
| head | varint length, bytes | the signed head |
| place | 1 byte | 0 staged, 1 installed, 2 published here, 3 a seed |
| complete | 1 byte | at the last check. While staged: the tree may have gone to the home that `arriving` names. For a withdrawal: it has been carried out |
| indexed | 1 byte | all of `pages` has been durable |
| path | varint length, bytes | where the files are served from, or else `OUT/NAME`. A withdrawal that came from the fleet has none until it has been carried out |
| problem | varint length, bytes | for `status` |
| saved, decoded | 2 varints | the totals in bytes, as reported. While a publication is copied to the output folder, they also count what is still to be copied |
| unused | varint | 0. Format 1 had the number of an inode here |
| stamp | 8 bytes | the time of modification that the peer gives the files that it writes, in nanoseconds. A multiple of 2 s |
| proven | 8 bytes | the latest time of change of any of its files, when they all had their signed bytes. A later one may show another program |
| held | varints | lengths of runs of missing and durable segments, by turns, from missing |
| tagged fields | to the end | each a varint tag and a value with a varint length, in rising order of tags. Format 1 has none |

A reader skips a tag that it does not know. A missing field is empty or zero.

| Tag | Field | Value |
|---|---|---|
| 0 | waiting | Empty. The head is known, but this is not the version that the peer fetches |
| 1 | origin | The path that it was published from on this machine |
| 2 | modified | Why the installed copy is left as a program changed it, for `status` |
| 3 | repair | A varint. 1: a staged tree is being linked, and counts for nothing. 2: `held` is about the staged tree, and `OUT/NAME` has a damaged copy of this version until the switch |
| 4 | restored | Pairs of varints: an entry of the index, and how often a repair has undone a program's change to it |
| 5 | stamps | 8 bytes each: the other dates that this version's files were given, by a repair or by earlier versions |
| 6 | formers | For each other output folder that the version is still being copied from: the path of its files there, with a varint length, and runs as for `held`. Those segments count in the totals |
| 7 | home | The name of its tree's home. Missing if `OUT/NAME` is the tree itself |
| 8 | arriving | The name of the home that the staged tree is about to go to |
| 9 | unshown | Empty. The version is placed, but `OUT/NAME` does not have it, or no longer has since a withdrawal |
| 10 | left | Each `OUT/NAME` that it has been copied from, with a varint length. A withdrawal looks there too |

## Slices

`slices` has one record of kind 7 for each segment that spans several files. The body is a varint segment number, then the
SHA-256 of each file's part. It is written by `publish`, and a peer appends to it as the segments of its copy pass.

These hashes tell which files are right in a segment that fails as a whole. Without them, no file of such a segment is
deleted unless the newest version has the same bytes, and `publish` and `verify` name files by the index's slice checks.
They then say that the segment's other files may differ too.

## Bookmark

`bookmark` has one record of kind 18. The next start empties it, syncs that, and removes it. It may be deleted at any time.
A file's *mark* is a 64-bit digest of its place in the index, its inode, its size and its two times. Marks add up modulo 2^64.

| Field | Encoding | |
|---|---|---|
| parts | 1 byte | 2 if the next two follow. 0.3.0 wrote 1 for a copy that counted as complete, and such a bookmark is ignored |
| mounting | 8 bytes | a digest of the boot ID and of the ID of the copy's mount |
| short runs | varint | how many runs in a row have ended before the check had caught up |
| segments | to the end | for each that an unfinished check has read: a varint number, and 8 bytes for the marks of its files |

A withdrawal keeps its progress in the same list. Number 0 has the last segment read. Each file that is left has its place
in the index plus 1, with a digest of its mark if it has passed so far, or the complement if it has changed.

## What earlier releases left

Releases up to 0.2.0 kept real trees at `OUT/NAME` and moved them. Before it touches a bundle, the peer takes over what they left in
`OUT/.kestrel`. It can be cut short anywhere, and carries on at the next start. Code: `src/store/upgrade/`.

| Left by them | What becomes of it |
|---|---|
| `NAME@ID.N.old`, `NAME@ID.N.damaged` | Each gets a home `0-…` with mode 0700, oldest first, and is pruned like any replaced tree |
| `NAME@ID.leaving` | It goes back to `OUT/NAME` if that is free, and otherwise to a home |
| `NAME@ID` with a `.switching` file, or whose ledger foretells a switch or says installed, or that has neither a ledger nor a mark | Programs may have seen it, so it gets a home and is never written again. Any other staged tree carries on |
| A tree's name and `.going.HASH` | It moves with the tree, and the pruner puts it back |
| A tree's name and `.kept-` or `.saved-` with `wal` or `journal`, or a log that went ahead of its file or stayed at `OUT/NAME-wal` | It is put beside its own file. If that cannot be told, or programs have begun another log there, it gets a home of its own, with a copy of the file if that is unwritten |
| Stoppers: a link to `.kestrel-stopper/log` or `././././.`, or a folder that holds `.kestrel-stopper`, under the name of a log | Removed, and a `displaced` file gets its name back. The bundle waits while a program has the replaced database open that a stopper of `OUT/NAME` guards |
| `STATE/access/NAME.record`, its copy in `OUT/.kestrel/access`, and `STATE/unsaved-access@NAME` | These say what the owner had closed. The door is closed to match, and they are removed. The last, or records of which no copy is whole, close it to 0700 |
| `STATE/past` | A version that was installed in another output folder returns to `STATE/versions`. The rest is removed |
| Other notes and copies with a tree's name (`.boot`, `.closed`, `.aside`, `.copied`, `.copy`, `.part`) | Removed. First a log follows its database to the folder that `.aside` names |

While a tree and its companions move, a file with the tree's name and `.home` holds the name of their home.

If a ledger foretells a switch, either tree may be the new version. It is the one with more files of that version's date, or else the one with fewer flaws against
the index. Neither is written, and the chosen one is checked, so a wrong guess costs only time. A log at `OUT/NAME-wal` is the replaced file's if it
was last written before that file moved, or if a program still writes both.

## Packets

A record's body is a varint segment number, then up to 16 packets. Each packet is a varint group, then its coefficients
and its payload, each with a varint length. A record without packets cancels that segment's earlier records.
If the packets are mixes of a packed segment's plain bytes, 2^24 is added to the number. Those are another blob, so a
record of one of the two cancels the earlier records of the other.

The log is rewritten without the packets of finished segments when those outweigh both the live ones and 1/32 of the
bundle (kept within 64 KiB and 64 MiB). It is also rewritten at each start and after a failed sync, and removed when every
segment is held, or when a newer version is whole. Without room for a second copy, it is written again in place at a start.
Where its version lacks room, dead records become holes. A reader passes over those as over any damage.

A version takes over the records that other unfinished versions have of the same blobs, if their geometry is the same.
It copies them where room is plentiful. Otherwise it moves them, and shortens the other log as it goes.

In `page-packets` a record starts with the page's 32-byte hash and its varint length in place of a segment number.

## Stuck versions

`STATE/stuck` has one record of kind 5, twice: at offsets 0 and 32,768. The peer writes each in place and syncs it before
the next, and the first sound one counts. Its seed has zeros for the version.

The body is the publisher's key. Then, for each version, come its signed head and its problem, each with a varint length.
If that is too long, the problems are cut short, and then the last versions are left out. A version leaves the list when
its ledger, or that of a later version, has been saved. A bundle whose disk has hung comes last, and stays until the call
returns or the next peer has saved its ledger. An entry with an empty problem is a version that was heard of and had no ledger
half a second later. A list that has no room for one more head may have left some out, so no ledger then counts as complete.

## Drive

`STATE/drive` has one record of kind 6, nine times, with zeros for the version. The body is three paths, each with a varint
length: `--out` as it was given, the same without links, and the mount point. The drive's number follows in 8 bytes, except from
earlier releases. It is the time of birth of the mount's root, plus the file system's ID on ext4 and Btrfs. A drive that has neither, such
as FAT or a share, gets a mark in `OUT/.kestrel` with its serial number and the top bit set, or else with a number that the peer chooses.
