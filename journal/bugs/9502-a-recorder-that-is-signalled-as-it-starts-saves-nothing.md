# 9502: A recorder that gets SIGTERM as it starts saves nothing

State: open. Harm: lost. Found by the tester of the fixes for saved states, a model.

## How it showed

New workers took a kept job up, and accepted steps at once. Four seconds later they and the new recorder had SIGTERM. The recorder had yet to say `Recording job`, and died of the signal.
The state lacked 19 accepted steps, and every later value named them. On a very busy machine the recorder began up to 7 s after the job.

## Cause

The job goes on without its recorder. That handles SIGTERM only in `Keeper.run`, after it has loaded the recipe, read the directory and had the cluster's answers.

## Fix

None was built. An earlier handler would narrow the gap. It must still end a command that waits for a cluster which will never come.

## Test

`test_a_recorder_that_is_signalled_as_it_starts_saves_the_steps_of_a_job_that_goes_on` in `tests/cluster/test_replacement.py`, as an expected failure.
