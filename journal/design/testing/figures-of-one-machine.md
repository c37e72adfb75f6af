# Figures of one machine

The manual gives these in brief. They were not measured again on the last build of 0.5.0.

## One server

Commit 6eac5389 ran alternately with release 0.3.1, three times each. The server is one process on eight cores, sending over loopback with no loss. The goal is 10 Gbit/s.

| Children | Gbit/s | Release 0.3.1 | Memory, MB | Command |
|---|---|---|---|---|
| Six real peers | 17.9 to 22.0 | 2.9 to 4.3 | 174 | `bench/hub` |
| Those and 2,000 light ones | 15.5 to 22.7 | Not run | 659 | `bench/hub --mb 500 --light 2000 --seconds 16 --restart` |

Fewer than a quarter of the 2,000 had a whole segment after 16 s. After a kill, it sent 9 Gbit/s again within a second.

## Commands

Commit ddb2676d ran alternately with release 0.3.1, on four cores and ext4, with `bench/commands --files N --kb SIZE`. Each cell is the range of three runs in seconds, with release 0.3.1's median in brackets.
The update adds a line to one file.

| Command | 66,000 files of 2 kB | 4 GB in 400 files |
|---|---|---|
| `publish` | 1.0 to 1.4 (1.6) | 4.6 to 7.2 (10.8) |
| `export` | 0.4 to 0.6 (0.6) | 8.0 to 11.7 (11.2) |
| `import` | 5.2 to 6.9 (7.4) | 7.5 to 14.7 (19.9) |
| `verify` | 0.5 to 0.8 (1.0) | 1.2 to 1.5 (1.4) |
| `publish` of the update | 0.5 to 0.8 (1.5) | 0.7 to 0.8 (3.1) |
| `import` of the update | **6.2 to 8.8** (10.9), for a goal of 3 | 2.6 to 2.9 (5.6) |

With one file of 100 kB, each takes 0.05 s or less, and so does `status` on all three inputs. With a million files held in memory, `publish` takes 11 to 15 s (22) and up to 453 MB, for an update too.

## A holder's memory

Measured while 0.5.0 was being made, three times each. The figures in brackets are of 0.4.0. The last two rows are `bench/hub --mb 8000 --real 0 --spread`.

| Children | Peak MB |
|---|---|
| 250 laptops of 2 Mbit/s | 189 to 199 (644 to 680) |
| 1,500 light ones of 0.3 Mbit/s, at an unchanged 445 Mbit/s | 327 to 339 (2,993 to 4,401) |
| 200 light ones of 30 Mbit/s | 696 to 738 (681 to 685) |
