# The hours kept an old time zone, and ignored a corrected clock

- **Found by:** a model testing uplinks and metering.
- **How it showed:** A laptop fetched eight hours late, and a broadcaster cast nothing within its hours.
- **Cause:** `tzset` was never called, and a date that nobody bore out could only go forward.
- **Fix:** The zone is read each second. A clock that is set while the peer runs is followed, which shortens no sum.
- **Test:** `test_the_hours_follow_a_new_time_zone` and `TheHoursFollowAClockThatIsCorrectedThoughNobodyBearsItOut`.
- **Cost:** One `stat` a second.
