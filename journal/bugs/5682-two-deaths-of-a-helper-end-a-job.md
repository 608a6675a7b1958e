# 5682: Two deaths of a helper process at a redistribution end a job, with its states

State: fixed. Harm: lost. Found by the fixer `code`, a model, from a lead in 5206.

## How it showed

On real processes, the helper that compiled a running scan for the next leg got SIGKILL twice. The job was refused for the rest of the run. In the simulator, deaths of the helper that resumes a state cost that state.

## Cause

Every helper had two tries, whether it compiled a new recipe or was the only way on for a state.

## Fix

One that resumes a state, or compiles a job for a further leg, has ten (`_most_tries` in `worker/execution/helpers.py`).

## Test

`test_a_state_outlasts_several_deaths_of_the_process_that_resumes_it` in `tests/simulated/jobs/test_campaigns.py`. The script that showed it passes too.

## Cost

This moves a limit, and ten deaths in a row still cost the state. A state whose own unpickling crashes holds its job five times as long.

## What else was weighed

A death does not say whether the state has caused it: the kernel sends SIGKILL for one that is too large. So trying without end could hold a job for good.
