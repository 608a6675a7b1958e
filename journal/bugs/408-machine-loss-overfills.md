# 408: The loss of a machine overfills the other workers

State: fixed. Harm: stops. Known in 0.5.0, and shown on real processes by the record tester.

## How it showed

Two machines had two and four workers, with 450 MB each. The larger one crashed during a backlog, and the others went from 268 to 601 MB.

## Cause

The plan kept room for the loss of one worker. But a machine's loss is a single fault too.

## Fix

Each worker is charged what it would hold after the loss of the heaviest other machine (`memory_plan._shares_after_loss`). That includes the second copies which a small machine
then has to take for a large one. The case now peaks at 374 MB.

A recipe also has room for its restored state beside the whole of the next one, which `with_turnover` had left out. We found that by reading, and did not measure it.

## Test

`test_admitted_steps_fit_with_their_second_copies_after_a_machine_is_lost` and `test_a_recipe_has_room_for_a_restored_state_beside_the_whole_of_its_next` in `tests/unit/scheduler/test_budget.py`.
The simulator's crowds run on two machines from seed 2,500,000 on.

## Cost

With M like machines, each step and state takes M / (M - 1) times its even share. That is twice as much on two machines, and 14% more on eight. A job that only just fitted is now refused.

## What did not work

- The simulator's excuse for overfull stores cannot go altogether. Seed 2100205 cuts off three machines of six, and an admitted step must be analysed wherever its ranks then send it.
  The excuse now counts machines where it counted workers, so no single fault earns it.
- Admitting a job without that cover, as `degraded`, was not built. It would only announce the overflow.
- The budget still gives up its cover beside a hung analysis that would otherwise starve the rest, and the status then says `degraded`.

The long check `tight-memory` runs within 1% of the least memory at which its job is accepted. That rose from about 248 to 264.9 MB, since one of its machines has two workers, so the job was refused. The check now has 266 MB, and passes with the seed that showed the refusal.
