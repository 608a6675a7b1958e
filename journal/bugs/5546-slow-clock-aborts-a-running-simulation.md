# 5546: A later simulation whose clock is behind gets the running one aborted (from the fix of 5442; works in b4ebbfcf)

State: fixed. Harm: stops. Found by the tester `launches`, a model.

The code and the test below are deleted, since no rank's age or claim is weighed any more: see [Ranks belong together by a launch id](../launch-ids.md).

## How it showed

A simulation of two unnamed ranks has put over 20 steps. A second starts then, with a clock that is 30 s behind. The first is aborted with "two processes have claimed one rank's number" (S11, and simulations.md: "A process that was started only after the run's first step just waits for its turn"). It showed in 2 of 2 runs: one under libfaketime, and one in which the ranks' own program shifts `time.time`, as the case does. The control has right clocks, and passes. So does the case on b4ebbfcf. The entry of 5442 names this cost, but the manual asks for no common clock.

## Cause

`Splices.watch` compared the rank's Unix time with the scheduler's. In the simulator, a clock that was ahead let a spliced run go on. A new scheduler also took `Run.started` from its predecessor's clock, as it had before the fix of 5442.

## Fix

Only ages cross machines. Each receiver turns them into times on its own monotonic clock, and keeps the earliest, since a delay can only make something seem younger (`protocol/control/beginnings.py`).

- A rank measures its age for each join, and again in reply to each `Wait`. So an age that was held up is soon corrected, and 5442 stays fixed.
- The lobby keeps those ages up, and has them in each report.
- A worker that knew the run before its first step reports the run's age too, for a new scheduler.

The cases of 5546 and 5442 both pass, in one run each.

## Test

[Ranks now belong together by a launch id](../launch-ids.md).
`test_a_simulation_that_starts_after_the_first_step_of_another_waits_for_its_turn` in `tests/simulated/recovery/test_launch_ids.py`.

Up to 0.7.0: In `tests/simulated/recovery/test_splices.py`:

- `test_a_rival_is_told_from_a_later_simulation_whatever_the_clocks_say` fails in 4 of its 8 forms without the fix, and in 2 without the run's age.
- `test_a_rank_whose_question_is_held_up_on_its_way_does_not_pass_for_a_later_one` guards 5442.

## Cost

A waiting unnamed rank sends one small message for each reminder, every 3 s, and its lobby a report. A rival whose join was held up is noticed only once its thread has replied.
A new scheduler misses a rival if no worker is left that knew the run before its first step. The time for which a machine is suspended does not count towards an age after the bridge is made.

## What did not work

- An age in the join alone. The join waits for its link's handshake, so a pause of the rank is lost. The second test fails that way.
- Sending the whole join again was not built. Each join counts as a change of the cohort, which starts its roll call again.
