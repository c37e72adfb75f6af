# With no cast, a crowd floods its channel (open)

**Found by** the simulator's matrix. Fourteen laptops share 20 Mbit/s with a queue of 60 ms, and 8 to 24% of what they send is dropped.

**Cause.** Not found. The queue stays full throughout, and the drops hide in the channel's own 25% of loss.

**What failed.** We guessed that each peer aims at a longer queue than the channel has. Aiming at 25 ms inside a site gave 11 to 23%, and so did also
counting the queues that senders say they keep. Aiming under two packets' time gave 11 to 21%. Each took about a second longer, and none was kept.

**Test.** `test_under_a_tenth_of_what_is_sent_overflows_a_channel` is expected to fail.
