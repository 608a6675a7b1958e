# 5206: At the planned limit, a redistribution loses the states of a recipe with many small analyses

State: fixed. Harm: lost. Found by the tester `record`, a model.

## How it showed

A recipe of 16 time averages, each of a plane of 8 kB, ran on 32 ranks and two workers at the planned 442 MB. The ranks redistributed, and waited for the analyses. There was no fault.
The next accepted step was `lost` for 2 to 8 of the 16, with "no copy is left of the carried state, which starts again after this step". That is against C4, G7, X3 and B1.
The workers logged "an executor ran out of memory at 6 MiB" 32 to 56 times. In a run with a sampler they really held at most 78% of their limit.
It did so in 3 of 3 runs, on one or two cores, and passed on one core with twice the limit. With four ranks the helpers finish sooner: there were up to 37 kills, but no loss.

## Cause

`HelperManager.advance` (`worker/execution/helpers.py`) starts a process to resume each analysis, all at once, beside its executor. `_check_memory` (`worker/process.py`) charges each process 10 MiB, and the plan counts only the executors.
So the worker kills some every second. A helper that is killed twice (`TRIES`) ends with an error, and `_has_lost_state` takes any error for the loss of the state, although both workers still hold it.

## Fix

A worker resumes only as many states at once as its executors' share has room for processes, and at least one. None waits for a lower priority's.

## Test

`test_states_are_resumed_in_turn_where_a_process_for_each_has_no_room` in `tests/simulated/jobs/test_campaigns.py`. The tester's case passes with no kill.

## Cost

Near the least limit a restart or a redistribution takes longer, and a state whose file hangs holds up the others of its priority.

## What else was tried or weighed

Counting a second process for each analysis in the plan would have raised the limit of every recipe, for memory that is used for a moment.
A helper that dies twice for another reason still costs the state. Trying without end would hold a job for good if the state's own unpickling crashes.
