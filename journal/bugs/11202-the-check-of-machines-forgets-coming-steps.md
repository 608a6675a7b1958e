# 11202: The simulator's check of machines forgets the admitted steps that are yet to be put

State: fixed. Harm: none. Found by seed 1800326 of the `maintenance` scenario. It is a fault of the check, and nothing was lost.

## How it showed

At `e5981f84` the seed failed with `saved`: "only machine1 has" a state. [The note on it](../batches.md) left open whether the plan or the check was wrong. By `ceb5a862` the seed told another story and passed, so we traced it on the older commit.

An analysis hung, and the second machine had just returned with one small worker. Both copies stayed on the first machine, and the status said `degraded`, for lack of memory. They moved apart 0.2 s after the check.

## Cause

| | Steps | Bytes |
|---|---|---|
| The small worker's room | | 1,399 |
| What the check counted: the pieces on the workers | 12 | 1,056 |
| What the plan counted: those, four admitted steps, and 24 bytes of state | 16 | 1,432 |
| The plan after the next commit, when it moved the copies | 15 | 1,344 |

An admitted step can no longer be refused, and needs room for both copies. So the plan was right, and moved the copies at the first moment that they fitted.

## Fix

`LastCopies` counts the admitted steps that the ranks have yet to send, each as large as its rank's latest piece for the same readers. It still takes no size from the plan.
With that, the seed passes on `e5981f84` too. The product is unchanged. The helper who reviews the checks agreed that the change is sound, and [11205](11205-the-status-says-that-one-worker-is-left.md) closed a gap in it.

## Test

Both are in `tests/simulated/placement/test_machines.py`.

- `test_copies_stay_together_if_another_machine_lacks_room_only_for_the_coming_steps` failed with the old check. It also shows that those steps do outgrow the small machine.
- `test_the_check_of_machines_finds_a_plan_that_gives_up_too_soon` plants a plan that counts the backlog twice, and the check still catches it.
