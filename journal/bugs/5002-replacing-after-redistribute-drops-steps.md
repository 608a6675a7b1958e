# 5002: Replacing after redistribute drops steps

State: fixed. Harm: lost. Found by the tester `core`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. `submit(recipe, replace=True)` just after a `redistribute` ends the old job at once: 69 accepted steps have no result in either job, not even `skipped`, with no `ResultsMissed`, and the running count is 77 of 150 (control: 141, the rest reported as skipped).

**How it shows.** Every time, if a higher job (an alert) runs, the ranks do not call the optional `wait_for_analysis`, and the replacement arrives after the leg's first put but before the old recipe has its job there. The gap lasts as long as the NEW recipe takes to compile, although the old one was ready within a second and should have gone on until the takeover. A state's first `reason` does say that steps are left out. A relative of 4110 and 4102, with another cause. From LEADS.md (record).

**Cause.** `propose` retires the old campaign at once (scheduler/jobs/recipes.py:123), which is harmless only if that has a running job. The new one is marked `joined` (:112), so it owes no result for the leg's earlier steps.

Script: `5002_replacing_after_redistribute_drops_steps.py [control]`, with `core2_harness.py`. (With `typo`, a refused replacement, the steps are at least reported, as `skipped`: 109 of 150.)

## Cause

A replaced recipe got no further program, even if it had none in the present leg.

## Fix

It stays the incumbent until its replacement has started: see [one record for each job](../one-record-for-each-job.md#replacements).

## Test

`test_a_recipe_that_is_replaced_before_it_has_started_in_a_leg_serves_until_the_takeover` in `tests/simulated/jobs/test_borders.py`.

## Cost

Both recipes are compiled for each leg until then. A replacement that comes at a leg's start takes over some steps into it.
