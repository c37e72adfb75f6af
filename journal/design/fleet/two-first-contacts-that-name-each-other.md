# Two machines that name only each other

**The problem.** A and B each have only the other as first contact. Once the publisher of some bundle has gone, neither is a source, so there is no go.
With both in `fleet.toml`, each is on its own list, and all is well.

**Why no rule of A's own ends it.** Compare a camp in which B names A *and* headquarters, whose link is dead. A must give no go there. A bearing says whether
the sender names the receiver, and not whom else it names. No card or testimony lists a contact that does not answer. So A hears the same in both.

| Option | Result |
|---|---|
| A is a source if all its first contacts name it too | By reading, a false go in that camp |
| The same, if B is also an anchor | By reading, a false go if B is the camp's own publisher |
| B tells A alone that it is a source, and A believes that only if it names nobody else | A would then disbelieve a true headquarters that names it |
| B tells a first contact that asks that it is cut off, unless all its other first contacts back it. A is a source if B is neither cut off nor backed | It fits the format. But A must then keep asking in an idle fleet, and the word must pass along chains, where a slip gives a false go |
| One bit in the bearing: "you are my only first contact". A peer that both sends and gets it is a last contact | It would be right, and is a few lines. It changes the wire, which is frozen for 0.4.0 |

None was built for 0.4.0. The last was built for wire 5.
