# A site's label is no proof of being in touch

## The problem

A first contact that has not published everything itself may call its list of versions current only if it has missed nothing. It took that
as shown if all its first contacts answered, *or if one answered that had another site's label*. Two boxes of one cut-off camp, labelled "Camp North" and
"Northern Camp", so vouched for each other, and the camp got a go for a version that had been replaced. Two sites behind one dead link do the same with honest labels.

## Options

| Option | Result |
|---|---|
| Fold more spellings together | Tried in two earlier fixes, for letter case and for punctuation. No folding makes two different words one |
| Tell sites apart by round trip | Not built. Two camps behind one dead link are still far from each other |
| **Delete the exception** | The false go ends. One test that demanded it now demands the opposite, and an expected failure passes |

## The cost

While a first contact and the only publisher are both out of reach, a count is UNCONFIRMED, and `run --exit-when-complete` gives 1. A fleet with
one first contact has always behaved so. A first contact that is gone for good must be taken off the other first contacts' lists.
