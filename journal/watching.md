# Leaving an idle disk alone

## Problem

A go must not be stale, so the peer looked at every file's name and times every 2 s, or every 20 s for 100,000 files. Each bundle also
had timers of its own. With 1,000 bundles that took 4.5% of a core, and kept 1,014 files open. The aim is 0.1%.

## inotify only decides when to look

| Option | Why, or why not |
|---|---|
| Look less often | A go would be stale for an hour |
| Act on each event | A second way to judge a file, beside the survey |
| Watch each file | It hears of every name of the file, but pins 100,000 inodes in the kernel |
| fanotify | It needs root |
| Watch the folders, and survey as before once anything has changed | Chosen. Wherever watching fails, the old behaviour is simply what is left |

Four things make no event in a watched folder.

- **A write through a mapping.** Its open does. So a file that has been opened is looked at every 2 s, until a lease shows that it has
  no writer. But asking for a lease opens the file too. Counting opens against closes fails, because the kernel merges equal events. So
  the peer opens the file, takes all the news, and only then asks: any program that it misses will make later news.
- **A write by way of another name.** The replaced trees' folders are watched too. A file with more names than that is treated as open.
  A link that is made later is found only by a survey, so those go on, at a pace that costs all bundles together about 0.05% of a core.
  That is every few seconds for a small bundle, and about every half hour for 100,000 files. This is the one way in which a go can now be
  stale for longer than before.
- **A folder above that moves, or a mount.** Each folder above is watched for moves, and the mount table for changes that overlap.
- **A change from another machine or layer.** Shares, FUSE and overlays are never watched.

Where there are no leases, as for a publisher's files that belong to another user, every file may have a writer, and the peer surveys as before.

## What else woke

The look for new publications listed the state folder four times a second. Each bundle with a previous version asked for the free space
every 2 s. The threads' watch woke five times a second, and the patrol read 4 MB a second for the 50 minutes after 12 GB had arrived.
Now the first is watched, the second is asked once for all, and the third sleeps while no step runs. The patrol slows to a twentieth after
the first 256 MiB or 600 files, so a round of 12 GB takes 12 hours. Decay in a large bundle is found later by that much.

Percent of a core, from `bench/disk idle` on a busy machine, over 30 s each:

| Build | 100,000 files in 1 GB | 1,000 bundles |
|---|---|---|
| With inotify and the timers above | 0.047, 0.046 | 0.72, 0.65 |
| With the node no longer working out each bundle's status every second (842f079) | | 0.14 |
| With no sorting of the heads every second | | 0.08, 0.09, 0.10 |
| Later, with other changes and a heap that all threads share (b6c0c3f) | 0.037, 0.077, 0.040 | 0.18, 0.17, 0.18 |
| With no copy of the statuses every second (acfb271) | | 0.080, 0.071, 0.078 |

Why the cost doubled in between was not traced. A profile then had nearly half of it in that copy.

## Wrong guesses

- We thought that the store's timers were all of the idle cost. With 1,000 bundles, nine tenths of what remained was the daemon's tick.
- Publishing those bundles took over three minutes, because each `publish` read all the ledgers from the medium and checked their signatures.
  It now reads only those whose folders are labelled with its name.
