# Sizing datagrams by path

## The problem

Every datagram carried 1,152 bytes of data, so that it fitted an IPv6 path of 1,280. That was wrong at both ends.

- Most paths carry 1,500. Per-packet work is most of a peer's processor time, and a dozing access point releases 128 packets with each beacon,
  whatever their size. A prototype with 1,376 bytes saved a relay 6 to 7%.
- A path of 1,200 bytes got two IP fragments for each packet. At 30% loss the orphans filled the kernel's memory for reassembly, and a transfer
  took over 7 times its bound.

## Options

Only the last was built. The others' figures are worked out.

| Option | On 1,500 | On 1,200 at 30% loss | Verdict |
|---|---|---|---|
| Five symbols of 280 bytes to a datagram, or four on a narrow path | Five times the work on coefficients, 4.5 ms/MB for 0.9. A recoded datagram is 14% coefficients. 64 groups hold only 570 kB | Full speed | Costs more than full frames gain |
| Two symbols of 688 bytes, or one | 1.7 times that work | 92% of the bytes are data, in 1.7 times the packets | The same |
| One long symbol, in two slices or in a byte stream | The best | 49% of symbols survive, and not 70%: about 1.6 times the bound | Too slow by itself |
| One long symbol, whose tail travels with others' under a parity code | The best | 8% more bytes with a perfect code, and about 16% with blocks of 60 | A second erasure code, which thin links could not fill |
| The publisher chooses | The best | As slices | A fleet has both kinds of path |
| **The child chooses, for each segment** | The best | Full speed | Taken |

The last works because hashes cover bytes, not symbols. A whole holder can cut a segment in any way at no cost. A segment already had two forms
whose packets never mix, packed and plain, so `bundle::Form` gained one flag. The head keeps its format, old heads keep 1,152 bytes, and saved
packets say their form in a bit that was zero.

Slices remain as the way that always works: for index pages, for pieces that were begun before the path narrowed, and below 1,200 bytes.

**Why 1,376.** A recoded packet over IPv6 is then 1,494 bytes, and one over IPv4 passes PPPoE. 1,408 would add 0.1% of the bytes and 2.3% for
dozing stations, but its recoded packets need 1,506. **Why 1,088.** With 49 coefficients it is 1,195 bytes over IPv4.

**The header stayed.** Of its 58 bytes, 28 are IP and UDP and 16 the tag. Deriving the sequence from the counter and folding the kind into
the index would save 3, which is 0.2%, and would tie rate control to the cipher's counter. Data is now 96.0% of a packet, from 95.2%.

**What it gained.** In the simulator, the link bed's `dozing` fell from 1.36 and 1.61 times the bound to 1.22 and 1.19 (two seeds, with builds a few
commits apart). A flat fleet of 20 took 1.16 with either size. The gain in processor time was not measured by itself.

## Finding the limit

The sender starts from what the kernel knows of the route, and otherwise from the full size. It asks for the largest datagram that arrived,
and lowers its limit after eight misses, seven of them behind a filler.

Starting narrow and widening on proof would cost a silent narrow path nothing. It was not built, because some peers on every wide path would
begin with narrow pieces, which casts do not carry.

| Simulated, with no ICMP, at 30% loss | 1,500 | 1,280, first build | 1,280, after the first two changes below |
|---|--:|--:|--:|
| One pair, 20 MB, 100 ms: time over the bound | 1.09, 1.09 | 1.25, 1.56 | 1.17 to 1.22 (four seeds) |
| 20 peers, 32 MB | 1.16 | 2.12 | 1.56 |
| Their share of recoded packets | 29% | 0.1% | 22% |
| Two camps, 32 MB, 600 ms | 1.23 | | 1.59 |
| Six relays in a row, 16 MB, 600 ms | 1.89 | | 6.1 |

With the later changes the last three rows of times were about 1.4, 1.7 and 4.5, on one seed each. A path that narrows silently in mid-transfer
costs 2 to 9 s (eight seeds).

The loss is a delay at the start, of about ten round trips for each hop, since a hop is tested only when data first crosses it. It does not
grow with the bundle. With a router that sends ICMP, 20 MB over 20 Mbit/s, an MTU of 1,200 and 20% loss took 11.1 s, which is 1.11 times the
bound, with no failed reassembly (real sockets, one run).

## What went wrong

- **Each connection found out alone, and only once it had carried data.** A child would not follow a parent that got narrow symbols until it
  knew that its own path was narrow, so nobody recoded. A path that is not yet known is now taken to be like most on its side.
- **Questions came too seldom**, with a fixed first gap. They now go by the round trip.
- **Then they came too often.** On a link of 20 kbit/s, one lost packet set off a dozen fillers, and the peer fell back to an older version.
  Fillers now go no faster than the data did. Later `strace` showed 17 questions a second from a relay on healthy paths, since each was
  repeated before its answer could come through the queue. For a size that has been proved, the repeats are now 250 ms or 1 s apart.
- **`IP_PMTUDISC_WANT` does not set the DF bit on a segmented send.** The router went on fragmenting, and the kernel counted 6,515 failed
  reassemblies in a run that passed. Sockets now use `IP_PMTUDISC_DO`. What the kernel refuses is sent again with fragments allowed, so a
  handshake still crosses a path of 576.
- **Thin links dropped more at the start**, 4.8% of their bytes for 3.8% in the matrix's `thin`. The questions were suspected, wrongly: with none
  it was 4.6%. A shorter opening batch changed nothing. The rate that is granted for a page counts packets, and had grown with them. At five
  packets a second for each, not seven, it is 4.5%, and the time 1.33 of the bound for 1.37.
- **The least grant was half a packet a second**, so it grew with the packet, and six parents passed a `--down` of 32 kbit/s by 10%. It is
  600 bytes a second again.

## What is left

- A one-way broadcast has one size, the head's. A network below 1,500 bytes gets it in fragments, where 1,280 used to be enough.
- Rate control counts in packets of 1,434 bytes, so it misjudges old heads' packets and narrow ones by a fifth.
- A gateway behind a narrow path passes a segment on to its camp only once it has all of it.
- Two peers that each have a part of a segment, in different sizes, cannot finish it between them.

## Narrow casts

At first a cast had the head's size, so it went in IP fragments below an MTU of 1,500, and not at all where long packets vanish. Now each cast has one of the two sizes.
It is narrow if the connection to a member is known to be. Otherwise the probe finds out: once nobody has heard a full train for 400 ms, it sends three full packets and a narrow train.

| Simulated, 12 laptops that lose 30%, 20 MB in 200 files, no ICMP | Over the bound |
|---|--:|
| MTU 1,500 | 1.19 |
| 1,280, with the size taken only from connections (5 seeds) | 7.1 |
| 1,280, with the probe's own test (10 seeds) | 1.27 |

We expected connections to find the limit within seconds. But each failed probe holds unicast back, so they had next to no data to learn from. The rest of the gap is 0.5 s at the start, and headers.

Pages keep their one size, so a narrow cast sends each of their symbols as two datagrams. Narrow pages would need no slices anywhere, but would void the packets of pages that users have saved.
A narrow packet counts as a full one in the pace, since members and beacons count packets. So under `--up` such a cast uses four fifths of the cap.
