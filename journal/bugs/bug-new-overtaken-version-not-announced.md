# An overtaken version gets its command but no `complete` event (open)

**Found by** a model that checked a record of requests.

**How it showed.** A peer installed version 5, and heard of version 7 before it had announced 5. Ten seconds later `--on-complete` ran for version 5,
on a whole copy, and no `complete` was ever printed for it. The same happens at a start while a newer version is on its way.
Nothing false is said: `status` and the fleet's view are right, and the newer version gets its event.

**Cause.** Only the target is announced, by `Completed`. Any other installed version is looked after by the sentry, whose `Watched` notice starts the
command and gives no event.

**Why it is open.** I wrote no fix. To print `complete` on the sentry's word would put the first promise on a check that is not the target's: the target also
waits until its switch is durable and a lone database's logs are settled. The event would also come two seconds into each start with an update pending, where
a script that waits for the next `complete` does not expect it. A fix should give the sentry the target's last checks first.

**Test.** `tests/system/test_open_events.py`, expected to fail. It uses the restart, which needs no race.
