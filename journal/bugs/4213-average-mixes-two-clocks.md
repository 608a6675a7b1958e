# 4213: An average mixes two clocks

State: fixed. Harm: wrong. Found by the tester `leads`, a model. These are the cases (a) and (d) of [220](220-clock-goes-back.md).

Superseded: [a time that goes back now begins a new average](../new-clocks.md). The rest describes 0.7.0.

## How it showed

(a) After a spin-up at the times 0 to 4, the clock began again at 0 with a time step of 10. The average was `ok` 18.3 for 1, with `since=0`. One step was `failed`, and no later value had a `reason`.

(d) With a restart between a new clock's first two steps, the average began at the second: 1.0 for 0.875. Its `since` said so.

## Cause

(a) Such a clock makes the same calls as one stray time, as 220 shows. The average took it for a stray time, and then forgot that it had guessed.

(d) The first step's state is kept beside the old one, and a checkpoint holds only the old one.

## Fix

(a) No program can give both simulations their right value. But the guess is now part of the state's [coverage](4210-gap-is-named-only-once.md). Every later value, also after a restart, names the stray step and says that it mixes two clocks if a new one began there.

(d) A restart had also forgotten that a step was behind. The second step then failed too, and if the third passed the old clock, the two clocks were mixed. That is fixed, since the coverage has the stray step.

A run that ends with a step behind now leaves two states, in memory and on disk. The one that holds only that step is *tentative* (`Snapshot.is_tentative`). The rules that choose or offer states pass over it, and it takes a place for side states if one is free (5801, 5805).
The restart's first time chooses between the two, in the exchange that already settles its parent (`restore_sources.at_first_time`). So the average begins with the new clock's first step, as without the restart.

**Still open:** it begins with the second after a rollback to a checkpoint between the two, and after a redistribution or a replacement there. So it does if every step of the run before has failed, or if no place was free. It is then the true average from its `since`, and the step before is published as `failed`.
For a rollback, each checkpoint would need room for a second state. Every small average would have to reserve two more versions, so jobs that fit today would be refused. That was not built.

## Test

`test_every_restart_after_a_time_that_went_back_goes_on_from_the_new_average` and `test_a_rollback_to_just_after_a_time_that_went_back_keeps_that_step` in `tests/cluster/campaign/test_coverage.py`.

Up to 0.7.0: `test_an_average_says_if_it_may_mix_two_clocks` and `test_two_steps_behind_begin_a_new_clock_though_a_restart_lies_between_them` in `tests/cluster/campaign/test_coverage.py`.

The model in `tests/simulated/jobs/test_clocks.py` had forgotten that step at a restart too, and so expected the second one to fail. It now expects that step's exact value and `since`, which is the new clock's first step. Its seeds and faults are unchanged.

`test_a_checkpoint_and_a_save_at_a_step_that_went_back_hold_both_states` had demanded the average from the second step too, and now demands that from the first.
The rollback is an expected failure in `test_coverage.py`. Of 120 seeds of that model, 17 restarts went on from a tentative state. One seed, 22, missed the first step, since every step of the run before had failed.

## Cost

After one stray time, every value of that average has a `reason`.

## What did not work

The first build gave the new `since` with a value that lacked that step. The cause was an older bug, [5671](5671-average-starts-afresh-under-its-old-since.md).
It also lost the old state of a saved run. The compiler passes on only a run's last state, and took the tentative one for that.
