# 6240: After a step without waiting, `wait_for_analysis` does not wait for a higher recipe

State: fixed. Harm: promise. Found by [the generator](../one-generator.md).

## How it showed

The ranks put a run's first step without waiting, and then called `wait_for_analysis` before each further step. It returned as soon as a recipe of priority 0 was ready.
An alert of priority 1 took a second longer to compile, and skipped five steps that the ranks had waited for. Two recipes of one priority can begin at different steps in the same way.
The results are `skipped` and say why, but their reason claims that only a lower priority is waited for so briefly. Nothing is lost.

## Cause

`Campaigns.serve` stops waiting for recipes in a run's first leg once the ranks have passed its first step, so that a slow recipe cannot hold up a simulation that does not wait.
The scheduler does not know whether the ranks are in `wait_for_analysis`.

## Fix

One condition said both whether offers are held for a recipe and whether `wait_for_analysis` waits for it. Only the first now ends when the ranks pass the first step, since a rank that does not call it is not held up by it.
The lower jobs have been promised the coming steps by then, so the late recipe is invited to those, as any new job is.

## Test

`test_ranks_that_wait_only_from_their_second_step_on_still_wait_for_the_highest_priority` in `tests/simulated/jobs/test_borders.py`. The generator's judge still asks for such steps only if the ranks waited at the leg's first, in `_has_waited`.
