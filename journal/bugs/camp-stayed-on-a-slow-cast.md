# A camp stayed on a slow cast while a faster way stood idle

**Found by** a model testing casts, in two forms.

**A capped holder.** One laptop with `--up 128kbit` began to cast while the camp's link was down. The camp stayed on that cast when the link came back.
Members compared their unicast with the channel's rate, not with the cast's, and asked nobody else while a whole holder cast.

They now leave a whole holder's cast if its cap limits it, another holder answers, and the channel could carry four times what the cast gives them all. The other holder need not be able to cast.
A gateway's finding that its channel was crowded also kept it from trying outside for two minutes, on an idle channel. That now lapses once it gets an eighth as much.

I first had the members elect a gateway whose cast displaced the slow one. That cast had nothing to send for some seconds, so members left it and the slow one began again: 4 seeds of 24 failed.
With no other holder it cost 10 to 20%. Leaving the cast passed all 24.
That rule at first took no note of the cap. Laptops short of processor time then overrated their channel and left a sound cast, which took the simulated `hangar` from 64 to 81 s.

**A slow broadcast.** A member that heard any routed cast told no caster on the LAN of the segments that it had not begun. That suits a gateway, which hears the same cast. A whole holder is now told.

**Test.** `SlowCast.*`.

**What is left.** A crowd too large for unicast stays on the slow cast. So does one whose caster is slow by its own port, and not by a cap.
