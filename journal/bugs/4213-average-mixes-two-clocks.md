# 4213: An average mixes two clocks

State: partly fixed. Harm: wrong. Found by the tester `leads`, a model. These are the cases (a) and (d) of [220](220-clock-goes-back.md).

## How it showed

(a) After a spin-up at the times 0 to 4, the clock began again at 0 with a time step of 10. The average was `ok` 18.3 for 1, with `since=0`. One step was `failed`, and no later value had a `reason`.

(d) With a restart between a new clock's first two steps, the average began at the second: 1.0 for 0.875. Its `since` said so.

## Cause

(a) Such a clock makes the same calls as one stray time, as 220 shows. The average took it for a stray time, and then forgot that it had guessed.

(d) The first step's state is kept beside the old one, and a checkpoint holds only the old one.

## Fix

(a) No program can give both simulations their right value. But the guess is now part of the state's [coverage](4210-gap-is-named-only-once.md). Every later value, also after a restart, names the stray step and says that it mixes two clocks if a new one began there.

(d) A restart had also forgotten that a step was behind. The second step then failed too, and if the third passed the old clock, the two clocks were mixed. That is fixed, since the coverage has the stray step.

The average still begins at the second step. It is the true one from its `since`, the step before that is published as `failed`, and the manual states this. To use that step, a checkpoint would need two states for one step, and the restart's first time would have to choose between them. Every rule that keeps, thins or offers states assumes one. That was not attempted.

## Test

`test_an_average_says_if_it_may_mix_two_clocks` and `test_two_steps_behind_begin_a_new_clock_though_a_restart_lies_between_them` in `tests/cluster/campaign/test_coverage.py`.

The model in `tests/simulated/jobs/test_clocks.py` had forgotten that step at a restart too, and so expected the second one to fail. It now expects that step's exact value and `since`. Its seeds and faults are unchanged.

## Cost

After one stray time, every value of that average has a `reason`.
