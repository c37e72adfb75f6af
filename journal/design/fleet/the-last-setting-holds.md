# The last setting holds

## A new label

| Option | Verdict |
|---|---|
| Each machine follows a chain of labels | What 0.4.0 signed would change its effect, a label could not be used again, and the list would show settings under labels that are gone |
| `set` moves the settings in the same entry | Chosen. A machine still looks up one label, and a replaced key voids the whole move |

A publisher that has not heard of a new label can still sign for the old one. It is told, as of any setting that has lost.

## Order

No rule can order two settings whose signers had not heard of each other, if a date may be wrong. So the date still decides, and the loser is told. An entry lists
the 32 highest serials that it knowingly overrules. A counter for each key would not do, since one key is often used on several machines, and on restored ones. A loss
goes untold if one subject was changed 32 times with later dates before the winner was signed, or if one signer gave a machine's name and the other its id.

## Two books

The rules must reach a revoked machine, and the settings must not. Separate books also give each its own room, and let a revocation travel first. A connection still waits for the
settings before it comes inside, or a machine would fetch what its `only` leaves out. The index keeps that wait short.

## Starting again

Changing the label and the patterns in a running peer would add a second path to the store, the catalogue and the census, beside the one that every start takes. So the peer still starts
again, but only when it can come back. The price is that the setting stays `pending` while a share hangs.
