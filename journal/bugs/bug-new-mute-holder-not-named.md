# A member that offered data and sent none was not always named

**Found by** the fault test `Pollution.AndSoDoesThatByTwoInForty`, whose one seed failed once an unrelated change had dealt the dice afresh.

**How it showed.** Of two such members in a fleet of forty, only one was named. On 25 seeds, two runs left one or both unnamed.

**Cause.** Naming takes two failures at one peer. After the first, the member cost five times as much as any other parent, so it got its
second request only by chance. Nineteen peers had each tried the unnamed one just once.

**Fix.** A parent that has failed without ever sending anything goes first when a parent is next needed, up to its third stall.

**Test.** That fault test, unchanged. Both members were then named on 32 of 32 seeds (simulated).

**Cost.** With two such members the fleet's median time went from 21.5 to 22.0 s.
