# Knowing the joint rank after every packet

**Problem.** A receiver must know whether each packet was useful and what to ask for next. With overlap, a group's own
rank does not say: an earlier count of ranks showed that asking for "members minus rank" wastes 20% at 32+8, because
shared symbols are asked for twice. The simulator also runs this for thousands of peers, so it must be small and quick.

**Options.**

- One elimination over the whole segment. Not built: at 32 groups it is a 1 MB matrix for each open segment.
- Peeling, with a plan for what to ask. Built, and kept in the layout study as the comparison. With feedback at 30% loss
  (grid 50+12) it takes about 3.3 rounds and wastes 1.1%, against 2.1 rounds and 0.4% with the joint rank.
- Two levels, chosen. A group eliminates on the symbols that only it holds, and the rest goes to one system over the
  shared symbols, a quarter of the whole. Only columns without a pivot are stored, so a matrix is empty at both ends.

Coefficients alone, on a quiet machine (`kestrel-codec-bench ranks`):

| Groups | ns a packet | KB at half rank |
|--:|--:|--:|
| 4 | 108 | 8 |
| 12 | 143 | 23 |
| 32 | 237 | 62 |

**The shortfall came free.** We expected to need a matching for each report. But the columns without a pivot are
already a basis of what is missing, so counting them by owner is exact, and choosing the pivot decides whose need falls.
`shortfall()` became a copy, and it cannot jump between calls.

**Whose need should a surplus packet lower?** Three rules, with feedback at 30% loss, grid 32+8, 6 seeds. Each cell is
waste, then rounds.

| Rule | 4 groups | 12 groups | 32 groups |
|---|--:|--:|--:|
| The group with the most held and asked for (kept) | 1.26%, 1.91 | 0.64%, 2.06 | 0.49%, 2.07 |
| The group with the largest need (58126d0) | 1.28%, 1.90 | 0.71%, 2.03 | 0.60%, 2.05 |
| Whichever comes first (08e4785) | 1.26%, 1.91 | 0.62%, 2.06 | 0.47%, 2.06 |

We guessed that the rule would matter. On one link it hardly does: no rule at all is as good as ours. Evening the needs
is a little worse in waste, probably because more groups then have a quota to round up. We kept the first rule since it
alone keeps each group's total near 32 by construction, and so leaves room for surplus everywhere. That benefit is
argued, not measured.

**A wrong test.** The first property test sent a fixed shortfall and retried each useless mix, and one seed failed
three times running. The test was at fault. About once in 256, a mix misses its own group's last free column but is
still useful through a neighbour's, and the old shortfall is then out by one. The test now asks again, as a peer does,
and bounds the share of useless mixes.
