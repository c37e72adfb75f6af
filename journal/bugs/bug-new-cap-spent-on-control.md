# A small `--up` was spent on everything but data

**Found by** a model testing the network. Release 087e4df has it too.

**How it showed.** Beside a publisher with `--up 32kbit`, none of 40 laptops had 100 kB after 330 s. Laptops with `--up 64kbit` were named as
culprits, since they offered data and sent none.

**Cause.** Reports could take 95% of the cap and upkeep 60%, both ahead of data. A crowd that gets nothing asks all the more.

**Fix.** While data waits for the cap, upkeep gets 40% of it and reports 20%.

**Test.** `test_a_crowd_does_not_use_up_a_small_cap_with_its_questions`, in the simulator. The old code had delivered 3 to 7% after 150 s and after 600 s.

That still left false culprits. A parent is now questioned only if the rate that it promised should have brought 32 packets during its silence. Six simulated
fleets had 2 to 11 such events before, and none after: `test_laptops_with_a_small_cap_are_not_named_as_culprits`. A member that promises a trickle and sends
nothing is therefore avoided, but no longer named.

A tester then found that 20% doubled a capped laptop's own download time, so a peer that is fetching keeps its reports. Only that tester's script shows this.

**Cost.** A capped holder answers a crowd's dials more slowly.

**What failed.** Limiting reports alone left data 12% of the cap. With 25% for upkeep, half of the crowd had not connected after 110 s. Making a child's
patience follow the rate that its parent promises did not help.

**Left.** Twenty capped laptops still take about a minute for 2 MB, against 3 s with no cap. They finish, so that is speed. While a fleet waits for so thin a
source, laptops a millisecond apart trade about 50 kB a second of recoded packets that add nothing (simulated).
