# 8702: Of ten slow workers, two are never relieved

State: fixed. Harm: stops. Found by the tester of the limits, a model.

## How it showed

Ten of 24 machines got slow links. Eight lost their ranks, and two kept theirs for the remaining 75 s. Only 10 to 13 of 42 steps had a value, though the sound workers had room for all.

## Cause

There are two, which the tester confirmed in a copy. A summary names eight workers at most (`NAMED_WORKERS`), and a relieved worker goes on reporting its link by its last load, so those fill every place. And `Trials.judge` takes a straggler on any other machine for proof that the work itself is slow, and excuses it for 30 minutes.

## Fix

A summary names every link that lacks headroom, and for a pipeline first those workers that cause skips. A relieved link no longer counts as full, or as a yardstick.
A stage is excused only on a worker whose own pace was sound in the epoch before. [The options](../slow-machines.md) are in the journal.

## Test

`test_more_slow_workers_than_a_summary_names_are_all_relieved` and the three tests after it in `tests/simulated/placement/test_capacity.py`. `tests/known/cases/slow_machines.py many` shows it on real processes.

## Cost

In a flood, a progress report with new timings has about 60 bytes more for each worker.
