# 4515: Hung machine keeps a sliced analysis

State: fixed. Harm: stops. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

An analysis of a slice of the domain stops for good when the one machine that has those ranks hangs. With 3 machines of 3 workers and `u[:, 24:48]`, three workers of nine hang, none is relieved and no result comes in 75 s. The same fault under an analysis of all ranks is over in 11 s. "Most workers hang" is counted among the workers that run that analysis, and not by machine (scheduler/rebalance.py:59), while placement keeps neighbouring ranks together. By the code, the larger of two unequal machines has the same effect on any analysis.

A hang on most of a stage's workers is put down to the analysis only if it is on more than one machine, or the cluster has no other (`_hangs_widely` in `scheduler/rebalance.py`).

## Test

`test_a_hung_machine_is_relieved_although_it_has_most_of_the_workers` in `tests/simulated/placement/test_capacity.py`.

## Cost

A sliced analysis that hangs by its own fault is now moved once, before `trials.py` finds that out.
