# One change of the wire

## The problem

Casts, a new rate controller, patches, revocation, audiences and NAT all need something that the wire of 0.1.0 cannot say,
and that wire negotiates nothing. Each break makes 5,000 laptops upgrade together, so there must be one. We knew what was
missing from reading each planned feature against `docs/formats`:

| Needed | Why wire 1 cannot |
|---|---|
| One packet for many listeners | A packet names a request, which means something on one connection only, and its coefficients come from that connection's salt |
| Another controller, now or later | Reports carry conclusions (`excess`, `noise`, `train`, `overflowing`), so each change of controller is a change of protocol |
| Several versions, patches and policies of one name | A head replaces its sender's earlier one |
| Revocation, audiences, priority | A head has no room, and a greeting has one flag |
| Introductions, and crowds at a thin contact | Gossip has bare addresses, and a full peer can only refer, after a whole handshake |
| A verdict over any number of bundles | A card lists each bundle, in 1,000 bytes |

## Options

| Option | For | Against |
|---|---|---|
| Negotiate, and keep wire 1 beside wire 2 | Laptops upgrade one at a time | Two reports and two controllers for good. 0.1.0 also installs what a withdrawal or a floor forbids, so a mixed fleet gives wrong answers |
| A schema library for every message | Skippable fields for nothing | A data header has 8 bytes, and each further one costs 0.08% of every link. Signatures need one encoding of a value |
| **Break once. Fixed layouts on the data path, and tagged fields elsewhere** | No old code, and cheap packets | The whole fleet upgrades together |

We took the third. This was reasoned, not measured. `base/tagged.hpp` is the one reader of tagged fields. A peer names in its
log a neighbour that speaks another version, since silence would look like a firewall.

## The design

Each part is built with the feature that needs it. `docs/formats` has what exists. The rest of this page is the plan that
those features follow, and what is set aside for them.

### Heads

A head is the one signed object. Its tags are odd if a reader must understand them. Skipping `floor` or `audience` would
install what the operator forbade, so a reader that does not know an odd tag leaves the head alone and says to upgrade.
The first plan made every field skippable, and missed that.

| Tag | Field | For |
|--:|---|---|
| 1, 3, 5 | floor, withdrawn, private | Built |
| 2 | priority | A higher one goes first |
| 4 | patch coming | A laptop waits a little before it starts the expensive way |
| 6 | signer | Which publisher's key to try. Absent: the fleet's first key |
| 7 | kind | Absent: a version. 1: a patch. 2: a policy. An unknown kind is skipped without a warning, and does not displace a version |
| 8, 10 | ancestors, unseen | Built |
| 9 | audience | The hash of a list of machines, which travels as index pages do. Absent: everyone |
| 11 | policy | The policies that a peer must have saved before it adopts this head |
| 13, 15 | target, base | Of a patch: the version that it makes, and the one that it needs |

A head has at most 512 bytes. A bundle has several live heads, each in its own slot, and one function picks the target.
The limit of 32 groups to a segment becomes 64 with casts: it is a bound in `code::check` and in a request's counts, and no field changes.

### Greeting

It carries the release, capability bits and tagged fields, and a dialler that wants a longer reply sends a longer
initiation. Capabilities to come: casts, and each codec of patches. Fields to come: the policy's epoch and a ticket.

### Data

A packet must be understood with no request. There are two ways, and both are kept, because they suit different routes.

- **Unicast** keeps a two-byte handle, which the child binds to one blob of one version. The connection's key binds the packet
  to that, so versions cannot mix. Naming the blob in full would cost 4 more bytes, and a recoded packet of a 0.1.0 bundle has only 10 to spare.
- **A cast** has its own random key, bound to one version's identity. Its packets name the segment (3 bytes) and the group,
  and take their coefficients from the cast's id and the datagram's counter.

Both end in `assemble`, which takes a packet for a blob from any origin. For rate control a packet carries its sequence, a
stamp, its batch's number and which half of the batch it is in.

### Reports

A report carries running totals and times: packets arrived, settled and received, runs lost, the sums that compare the halves
of batches, and the least delayed packet's sequence, stamp and arrival. Totals survive the loss of any report. It also
carries the level that the child allows, which is a request and no diagnosis. There is about one report for ten data packets,
from 25 ms to 2 s apart, so their cost is a share of the link however thin it is.

Several versions of one name needed three more things, which the first plan lacked: a note that closes a slot, a refusal that
says "only plain bytes", and a request's flag that asks for them.

### Membership and the census

Gossip carries identities with addresses. A peer can defer a dial without a handshake, and introduce two neighbours. A card
signs one digest of all the heads that its peer knows, and has tagged fields for what the operator's view will show.
