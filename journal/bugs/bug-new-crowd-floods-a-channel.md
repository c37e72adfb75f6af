# With no cast, a crowd floods its channel (open)

**Found by** the simulator's matrix. Fourteen laptops share 20 Mbit/s with a queue of 60 ms, and 8 to 24% of what they send is dropped.

**Cause.** The queue stays full throughout, and the drops hide in the channel's own 25% of loss. A trace of each controller showed two reasons.
Some laptops first timed their neighbours through the full queue, at 110 ms for a true 8, and so see no queue. The others see it, and aim at up to 58 ms so as not to be starved.

**What failed.** We guessed that each peer aims at a longer queue than the channel has. Aiming at 25 ms inside a site gave 11 to 23%, and so did also
counting the queues that senders say they keep. Aiming under two packets' time gave 11 to 21%. Each took about a second longer, and none was kept.

Later we tried three changes, alone and together: timing each member of a site against the nearest, never taking a queue for a longer path, and aiming at 20 ms at most.
All three gave 6 to 11% on this test. But with a bundle of 10 MB, the aim of 20 ms alone still gave 5 to 30%, and about 30% on a queue of 30 ms. That would have been tuning to the test.

**Test.** `test_under_a_tenth_of_what_is_sent_overflows_a_channel` is expected to fail.
