# A peer now and then took TCP's queue for a longer path

**Found by** the simulator's matrix, once an unrelated change had dealt its dice afresh. On 2 of 150 seeds, TCP kept 27 and 38% of the link, for the usual 63%.

**Cause.** Beside TCP, a delay that stays flat for one turn of the rate counted as the path's own. TCP's growth can cancel the peer's lower rate for that long.
The peer then saw no queue, and took nearly the whole link.

**Fix.** The delay must be flat in two turns in a row. The worst of those 150 seeds is now 62%.

**Cost.** A path that has really become longer is accepted about 2 s later.

**Test.** The matrix's `tcp/sources=1,queue=100,later=-10`, with its baseline unchanged.
