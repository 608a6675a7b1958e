# Going ahead of the log

## Problem

Each run and each leg began with an entry in the leadership log. So a stalled or full folder stopped every analysis at the next `redistribute`, with no other fault ([4523](bugs/4523-full-disk-stops-alerts-at-redistribution.md)).

## Rules

- **If the append fails or takes over a second, an epoch with the same serving workers begins without it.** The append is tried until it works, or a later entry takes its place. While the log works, nothing has changed.
- **Such an epoch publishes nothing until every serving worker has taken it up.** Steps already needed all their votes. So a successor that seals any one of them either hears of the epoch, or has stopped it for good.
- **A claim passes over 16,384 epochs,** and a leader uses no more than those beyond its last entry. No two schedulers ever use one number.
- **Standbys change only with the run or leg,** when no rank has a pending step. Otherwise a step could be `accepted` on a pair that the successor has never heard of.
- **A join or retirement that waits for the log stays out of a new leg's epoch,** or it would hold that up.

## Checks

`tests/model/failing_log.py` visits every state with two machines and three new epochs, and with three machines and two. None is broken. It has no ranks, so the rule for standbys rests on the argument above.
It catches going ahead with other workers, and publishing at once. The latter needs three machines: the new holders publish, and the successor hears only from the third.
We had expected that a claim which passes over no epochs would break a result too. In a model of this size it only gives two epochs one number.

`tests/simulated/recovery/test_ahead_of_the_log.py` has the stories, and the seeded faults of `redistribution` with a failing log.

## Limits

A change of workers still waits for the log. So does everything after 16,384 epochs, which is 22 hours with a leg every 5 s.
