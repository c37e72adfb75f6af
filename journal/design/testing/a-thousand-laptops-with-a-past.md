# A thousand laptops with a year's past

**The question.** Does a fleet of 1,000 real peers, with a long history, deliver under faults and get a true go?

**Why one machine could not answer it.** A peer has about 33 threads, and the machine had 32,768 process ids. A run there used them all up, and made other programs fail.
So the fleet is spread over four machines of eight cores, with the office on a fifth of two.
