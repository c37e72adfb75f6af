# GO from a watcher that only a part of the fleet served

**Found by** a model testing as a user, after the first fix for a ninth watcher. Eight watchers ran, three pages waited, and one watcher ended.
One page then had a single child, and said GO from its saved roster beside a running laptop with a modified copy.

**Cause.** A peer with no room said nothing, and a count gave up on it as on one that is off. The first fix only covered a watcher with no child at all.

**Fix.** A peer says that it refuses, and is then awaited for as long as it does. A refusal also takes back a count that had ended. That alone could leave
two watchers with half of the fleet each for ever. So peers prefer the older watch, and a watcher that stays half served begins again after a random time.

**Tests.** `WatchersThatCompeteForTheLastPlacesCountEveryPeerOrNone`, which fails on all 20 seeds without it, and the finder's script.

**Cost.** One small message for each offer that is refused. A peer of an earlier release still refuses in silence.
