# A crowd choked its only source, and nobody finished

**Found by** a model rerunning an earlier stress case: 250 laptops start together, and the only source has an uplink of 40 kbit/s.
None had the bundle of 40 kB after 360 s. The source had offered its link 20 MB of handshakes and reports, where it carries 1.8 MB.

**Cause.** The allowance for such traffic went by an estimate of the rate at which data arrives. A flooded queue makes that estimate
four times too high at first, and then close to nothing. So the source took its first copy for delivered when it was not. It then had either no limit, or one of 100 bytes a second.

**Fix.** The first copy is counted in the packets that children have received. A source that has kept a crowd waiting keeps a limit afterwards.
While it serves nobody, that limit is at least the rate at which its advance refills.

**Wrong guess.** One run of each release suggested that the new rules for relieving a gateway had caused it. In two more runs b96d476 failed twice,
and eight simulated seeds gave the same times before and after those rules.

**Result.** Three real runs took 74, 82 and 96 s. The first laptop still needs about 50 s where the link would allow 11,
because rate control opens far above so thin a link.

**Test.** `AThinContact.IsNotChokedByItsCrowd` in `tests/sim/turns_test.cpp`.
