# Serving files by HTTP: every byte is checked as it is sent

**The problem.** Phones and Windows laptops in a camp had no way to read a bundle. The guide said to point a web server at `OUT`. That serves
whatever lies there: files that a user added or changed, a thief's version, and a publisher's withdrawn files.

**The rule.** Names come from the signed index alone, and the disk is never asked what a path means. Bytes must pass a hash on their way out.
The version on offer is the newest that the machine has had whole, and that is meant for it. Its phase plays no part, since each byte is checked.

| Option | Why not, or what it costs |
|---|---|
| Trust the peer's watch over the files, and use `sendfile` | The cheapest, but a change is noticed only within seconds, and an edit with its date put back later still. Not built |
| Check the whole segment for each request | 2.3 ms for a range of 16 kB from the page cache. On a hard disk it would read some MB for each tile |
| Keep checked segments in memory | Each slow reader would pin a segment of some MB, on a laptop with 2 GB. Not built |
| **Check a segment once, and keep a hash of each 128 kB of it** | 0.8 ms for that range. A reader holds one piece, and no open file |

The times are medians of 60 ranges of a 1 GB file, by Python over loopback, on three shared cores. A whole download by curl ran at 664 MB/s
for 1.35 s of processor time, and at 1,317 MB/s for 0.59 s once the pieces were known.

**Slow readers.** The server has its own thread, and reads a piece only when the last has gone. 1 GB to a laptop with a cap of 800 Mbit/s
took 11.17, 11.22 and 11.23 s from a source with no reader, and 11.18, 11.26 and 11.27 s beside 100 readers that had stopped reading.

**What the page's server could not do as it was.** It dropped any visitor after 2 s when all its 128 places were taken, and its timeout of 20 s
for reading also runs during a reply. A reply in pieces now keeps its place for 10 s after each piece, and has no timeout for reading.

**Left out on purpose.** There is no `Access-Control-Allow-Origin`, since any web site that a phone in the camp visits could then read the
bundles. Host names other than the machine's own are refused for the same reason. The ETag is the version's content hash, because the index
has no hash for each file, so an update makes a browser start even an unchanged file again.

**What still stands.** Links that a user made are not served, and nor are files that a user added.
