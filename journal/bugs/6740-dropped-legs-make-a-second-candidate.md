# 6740: A restart starts afresh, since a crashed run's old legs were dropped

State: fixed. Harm: promise. Found by the tester `jobs`, a model. 0.7.0 did not have it.

## How it showed

Four batch jobs ran on real processes with `--keep`, and none passed `follows`. The first wrote a checkpoint at step 10. The second went on from there, redistributed 70 times, and wrote none.
The third went back to step 10 and wrote one at step 14. The fourth began there. Its sum started afresh, "since 2 earlier runs may have led up to step 14", and the earlier rows were hidden.

## Cause

The second run counts as a candidate only at steps where it may have a mark that nobody heard of. That was judged leg by leg, from each leg's last timestamp.
Old legs [are now dropped](../serving-and-proposed.md#old-legs), so their steps looked unheard.

## Fix

Each timestamp carries the ranks' last marks, whatever leg those were in. So any later timestamp of the run answers for a step, as in a run without legs. A run keeps its last leg that has a timestamp.

## Test

`test_a_run_that_crashed_before_its_first_mark_is_no_candidate_once_its_old_legs_are_dropped` in `tests/unit/campaign/test_parents.py`.
