# 7060: A recipe that cannot start holds the next leg up for 30 s

State: fixed. Harm: promise. Found by seed 157 of the generator.

## How it showed

After a restart, the ranks redistributed while a recipe was still working off its backlog, and a stream had begun in the new run. They never got their next leg within the story's two minutes.
The backlog took 85 s of those. Then the leg waited on, and each new scheduler began that wait again.

## Cause

A run's first leg lasts until its recipes have started in it, for up to 30 s. If another job has had offers by then, a recipe starts only when the ranks agree to its invitation.
But ranks that have redistributed vote no more, so the whole 30 s passed, and every job skipped the steps that were put meanwhile.

## Fix

`Supervisor.holds_leg` does not count a job that is invited. The leg ends as it did after those 30 s, and the recipe starts in the next.

## Test

`test_a_leg_does_not_wait_for_a_recipe_that_could_start_only_with_the_ranks_votes` in `tests/simulated/jobs/test_redistribution.py`. The leg used to form 25 s after the recipe was ready.
