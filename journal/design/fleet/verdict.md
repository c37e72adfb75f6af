# Never saying that all is well when it is not

## The problem

Release 0.1.0 said GO beside a running laptop that had no copy, after a publication that the fleet had ignored, and
whatever `--on-complete` had done. It never said GO again once about 30 names had been used. `--exit-when-complete` gave 0
for an old version beside a blank neighbour, and could miss a bundle on a slow link. Each was shown through the real binary.
The common cause was an answer that rested on a count or a quiet spell, and not on a statement by someone who could know.

Of the options below, only the chosen ones were built. The others were ruled out by reasoning.

## A card for any number of bundles

| Option | Why not |
|---|---|
| Several cards for a peer | 1,000 bundles are over 20 kB for each of 5,000 peers, through a watcher's 96 kB/s |
| One hash of the holdings, and nothing else | Hashes have no order, so the watcher cannot tell which is the newest. Nor can it tell `--bundle` with a typing mistake from a name that no card lists |
| The watcher names its bundle in the watch | One page asks many questions of one tree |
| **A hash of the heads, their sum of numbers, counts of what is left out, and the list fetched once by its hash** | |

A settled fleet has one list, so the watcher fetches it once and judges it once, whatever the number of peers. The sum of
the numbers tells a silent laptop that is behind, which merely does not count, from one that knew more, which prevents a go.

The hash is 32 bytes on every card, even with one bundle, so that a saved card proves whole content hashes. In
`census-bench` (simulated, 5,000 peers) the first view now takes 1,249 kB, and the wave when all finish 3.2% of the watcher's link.
[census.md](census.md) recorded 1,024 kB and 2.5%. The steady cost is unchanged at 0.45%.

With 1,000 bundles and three real peers on loopback, `kestrel fleet` answered in 4.0 s, for the whole fleet and for one
unlisted bundle. It denied the go after one of the 1,000 was updated while a peer was off.

My first version wrote the holdings in order of urgency. Two roster tests failed, since they find a bundle by its place,
as a script might. Urgency now only picks what is left out.

## An ignored publication

The publisher's own peer fetches the fleet's higher version and deletes the ledger, so nothing remained to show that anything
had been published. "Was superseded" is no test, since a second publisher supersedes versions rightly.

| Option | Why not |
|---|---|
| Each head names the one before it | It tells only when the winner is exactly one number higher |
| Compare signing dates | Nothing else depends on a right clock, and two machines that sign the same files would no longer make the same head |
| Record each publication, and whether any other peer took it | Built first. A lagging laptop that took it hid the fault, and one that went only by stick was called ignored |
| Each head names the last version of each publisher | A restored disk cannot be told from the publisher's own later self |
| **Each head names its last 32 ancestors, in 4 bytes each** | See below |

"Taken" asked whether the version had spread. The question is whether the winner's publisher had seen it, and only the winner can
say. A head of bounded size cannot name all its ancestors, so a peer notes for good the first head that names its publication, and
beyond 32 the answer is no go. Two histories look the same in every message whichever came first: a blank publisher's `--number`
against a lower publication, and a publication of unchanged files, which makes no head. There "taken" still decides. A watcher
beside a stopped peer has only cards, so it asks its neighbours for the head.

The audit found a mistake in it: after two quick publications the peer warned that the first had been ignored, because it
saw the second head before it had read the second record. It now reads the records again before it believes that.

## Repeating a hook without a loop of reboots

0.1.0 counted any end as done, so that `install.sh && reboot` could not loop ([command-line.md](../app/command-line.md)). A hook that
its own reboot kills cannot be told from one that a power cut kills, so no rule can repeat just the right ones. The
choice is a bound: three runs in a row that the peer or the boot did not outlive. Plain failures within one boot are repeated for ever,
and a failure that is outlived by ten minutes clears the count. The bound leaves the hook *failed*, since nobody saw it succeed.

A record of success that is synced, while the hook's own writes are not, can survive a power cut that loses the work. So
the disks are synced first. Recording "ended" with the boot id, and repeating after a reboot, would have spared that, but
would also repeat every hook that ends by rebooting. The first version called `sync(2)`, which waits for a share whose server has
gone, and held up every later hook. Leaving that call behind on a thread is no cure, since a process cannot end while one of its threads waits
there. Now each local file system is synced by itself, and the next hook waits a second at most.

## When `--exit-when-complete` may say 0

Two timers guessed when the list of heads had ended. An equal hash says so exactly. But equal to whose? A blank neighbour
learns the laptop's old heads within a round trip, and then agrees.

| Who may vouch | Fault |
|---|---|
| Any neighbour | The blank one, or one that is just as old |
| Only a chain to the publisher's peer | A relay could not serve scripts while headquarters is off |
| Only a first contact | A site's members may have no route to it, and a contact can be blank too |
| **The publisher, a first contact that was not blank, or a neighbour that reaches the contact** | A contact that is itself cut off and old was believed, until it could tell: see below |

Questions are asked only by peers that have this option, so an idle fleet pays nothing. Timers remain only for giving up,
with 1. Of 20 real peers behind 1,500 ms and 35% loss, all 20 exited with 0 and the ninth bundle, in one run.

## A camp that is cut off together

"Cut off" first meant "no neighbour", and the laptops of a camp keep each other. Only the last of these was built.

| In touch means | Why not |
|---|---|
| Connected to a first contact | Most laptops are not, by design, and the contact may be the camp's own relay |
| Some neighbour has lately heard from one, by gossip of ages | It costs every idle connection a message for ever, and finds a cut only after the sum of the intervals |
| A chain to the publisher's peer | The whole fleet would be cut off whenever headquarters is off |
| **A chain to the publisher, or to a first contact that has nobody further to ask** | |

Distances are sent only when they change, and a camp that loses its way out counts up to 16. A relay that has lost its own contact
cannot tell whether that is off or out of reach, so it no longer vouches for `--exit-when-complete`. The exception is a contact that
said it was stopping, for 10 minutes, so that those who were being served can finish. A cut is known only when the connection
ends, after 80 s of silence.

A source that is sending its first copy defers a crowd's dials, and that looked like silence. In one run of 20 real peers behind
1,500 ms and 35% loss, 5 gave up after 10 s with 1 beside the live publisher. A deferral now counts as a witness on its way. In three
more runs 4 of 60 still gave up, having heard nothing. A source deep in debt answers no dial, which is the likely cause.

## One wrong beat

A beat from the future outranks every true one, and the guard against echoes then kept the watch from coming back. A checksum on
each beat would cost bytes in every ack, and would not help a peer whose own copy had changed. Instead a beat may not outrun the
clock, and a parent corrects its child. The test flips one of five bits under three seeds. The old tree failed 9 of those 15 for
each of three kinds of message, and the new one none. Reading the code for the same kind of fault found a report's sequence:
one that is too high freezes that peer's card. The old tree failed 6 of 15 there, once the flip hit a report with a card in it.
My first test hit an empty report, and passed without the fix.
