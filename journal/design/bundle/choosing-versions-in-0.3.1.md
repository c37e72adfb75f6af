# Versions (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

A peer can know several versions of one bundle. It fetches one of them, its *target*, and may serve others. This page
says how it chooses. The code is in `src/bundle/fate.cpp`, `src/bundle/target.cpp`, `src/app/node/targets.cpp` and `src/store/succession.cpp`.

## Which version a peer fetches

A peer considers only the versions that are meant for it. Its target is normally the newest of those. There are two exceptions.

- **Versions come faster than the link fetches them.** The peer finishes its target first if it has fetched at least as
  much as is still missing. What it has just copied from local files does not count. Each version that it gives up halves the share that it needs for that. So a single
  correction takes over at once if the mistake is less than half fetched, and a steady stream of versions cannot keep
  the peer from getting whole ones. Laptops on a cast all take a first correction at once, however far each is.
  What has arrived of a segment still counts if the newer version has the same segment.
- **Nobody holds the newest version.** If nothing of it has come for 10 seconds, and no neighbour has all of it, the peer
  fetches the newest version that a neighbour does have whole, or that a relay or a broadcast passes on. It keeps what it has of the newer one, and goes back to
  that afterwards, or sooner if that is more urgent and comes again. If the disk has no room for both, it waits until the newer one has brought nothing for 10 minutes of one run.

A peer never goes back behind a version that it has installed or published, even with a new output folder. If its state folder is lost or restored,
it learns that version from the output folder, unless that has no links. It also installs nothing below the *floor*
of a head that it knows, so a withdrawn version does not return. If a publisher has skipped numbers, one of them may have been a withdrawal.
A peer then keeps its previous version only if the new one names it, as it does its last 32 ancestors.

Trust comes before all of this. Once a peer has heard that a key is replaced, the versions of that key that were
not kept are *untrusted*. It fetches, installs and runs none of them, and removes nothing on their word, even if that was only waiting for its turn. Any
version that is signed after the replacement takes the place of an untrusted one, whatever their numbers. Until there is one, the machine does not count for a go.

If an untrusted version is installed, the peer or `import` takes `OUT/NAME` away, so programs no longer find it. Nothing is deleted: its files, and any
that you have added or changed, stay in the folder that `status` names. Like an update, this waits for that bundle's `--on-complete` command, and on a drive with no links for an open
database. If the version was honest, publish the same files with the new key. Each machine then shows them again, and need not fetch them.
That also holds after the loss of the state folder. An older version that 0.3.0 or earlier signed on the replacing machine is untrusted too, but keeps `OUT/NAME` until the update, if no other machine has published that bundle.

`complete` is printed, and `--on-complete` runs, for an older version too. But the machine is not up to date: `status`,
`verify`, `--exit-when-complete` and the fleet's view all go by the newest head that it knows.

While a newer version is on its way, the peer goes on watching the installed one. If that is damaged, the log and
`status` name the file, and the fleet's view no longer calls the copy verified. The peer repairs wrong or missing
bytes from a neighbour first, if they are under 4% of what the update still has to fetch, or if nobody holds the
newer version. In that last case a relay or a broadcast will do too. A wrong mode or a database's log is put right first too, unless the update is nearly done. Otherwise the update puts them right.

Such a repair costs the update only a pause. The update keeps its room and all that it has saved, and carries on where it was.
A repair that finds more damage than that, that does not fit beside the update, or that a program holds up, ends the pause. The next try waits for a minute, or four times as long as the pause.
A repair also waits four times as long as the update has spent searching local files, since it must then search again. A version that has already been replaced is not paused at all.

## What is kept of a version that is replaced

Its decoded segments and saved packets stay on the disk. The next version takes over those of the segments that it has too, which it knows by their signed
hashes. After that, the four newest unfinished versions are kept, until the target is complete or [needs their room](../store/disks-in-0.3.1.md#what-makes-room). A `discarded`
event announces what an unfinished version loses, even if the next one has taken it over.

## What a peer serves

| Version | Is served |
|---|---|
| The target | As far as it has arrived |
| The installed version | Until the target takes its place |
| A newer version that waits | As far as it had arrived. Its head is always passed on |
| A whole one while all later ones are for a few machines | Until a later one is for all who had it |
| A replaced version that a neighbour is fetching | Until 20 seconds after the last request, for up to four versions, and only while the disk has room |

A publisher serves each version from the folder that it was published from. What you have edited there since, it serves from
the version's snapshot. Without one, a laptop that lacks those parts gets them from another holder, or
moves on to a later version.

The newest version keeps its snapshot. That of a replaced one goes when the version is no longer served, or at once if no peer
is running. A withdrawal removes them all. If you need the room, you can delete `STATE/versions/*/snapshot*` at any time.

A holder whose zstd does not compress a segment as the publisher's did sends that segment uncompressed. This costs more
bytes, so a peer prefers a holder that can send all of the version compressed.

## Publishers and seeds that have an output folder

A publisher serves its files where they are, and so does a peer with a matching `--seed-from`. But programs read
`OUT/NAME`. So if that exists, the peer also copies the version there, and counts as complete only then. The copy needs
room like any other update. A publisher goes on serving meanwhile, even if its disk is too full for the copy. Its totals go
on counting the published files, so they do not fall for the copy.

The peer looks for `OUT/NAME` every 2 seconds. If it may not replace that, because an earlier version was published from
there or a seed lies in it, the peer serves but is not complete, and `status` says what to move.

A publisher makes its copy from the snapshot, if there is one. It repairs the copy from the published files, and serves them for as long as the copy is damaged.

## Withdrawn bundles

After `kestrel withdraw NAME`, each peer removes the link `OUT/NAME` and deletes the signed files of all that bundle's versions,
also in former output folders. That works on a full disk too. Published and seeded files are never touched, though the peer's own tree goes even if it is given as a seed.

The peer goes by its records, and never by what a folder looks like. So these stay where they are:

- files that a user added or changed, or that a program has open for writing;
- the bundle's folders in `OUT/_aside`, which an earlier release made;
- anything else that has the name `OUT/NAME`, such as a restored backup, a seed or a folder of your own.

`status` and `verify` name them, and the machine gives no go until you delete them or move them elsewhere.

The peer keeps the withdrawal and passes it on, so a laptop that was off cannot bring the bundle back. To use the name
again, publish it as usual. A laptop that was off for both removes the withdrawn version as soon as it hears of the new
one, and has no files until that arrives.

## A share that stops answering

A call to a network share or a failing drive can block for good. That stops only the bundles whose files lie there.

| What hangs | What the peer does |
|---|---|
| A read for a neighbour, for 5 seconds | Names the bundle and its path in the log and in `status`, stops offering it, and no longer counts it as complete |
| Any other call for a bundle, for 15 seconds. Long work does not count while its calls return | Names it in the same way, stops fetching it, and no longer counts it as complete |
| The reading before or after an `--on-complete` command, for 15 seconds | Names the path, and tries that command again later. Those of other bundles have their turns |
| A `--seed-from` path other than `OUT/NAME`, for 15 seconds | Names it, and fetches without it. If it answers before anything has arrived, it is served in place again |

The bundle carries on by itself when the call returns. A peer that is told to stop waits at most 5 seconds for such a
call. If the output folder hangs at the start, the peer names it after 15 seconds and joins the fleet, and its bundles wait.
`status` waits 5 seconds for that folder, and then names it.
