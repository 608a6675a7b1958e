# 9201: A launch without a step relabels a member's results

State: fixed. Harm: wrong. Found by the tester of the operator's tools, a model.

## How it showed

A member was run again with `drive=2`, and died before its first put. The rows of `drive=1` stayed, under the new value.

## Cause

Parameters were stored for each member, and rows for each run.

## Fix

A member's description lists the parameters of each run, and a table shows those of the run of its last row. A description from 0.8.0 has no list, and its parameters hold for all its runs.

## Test

`test_a_launch_without_a_step_does_not_relabel_the_rows` in `tests/cluster/pool/test_troubles.py`.

## Cost

The description grows by one entry for each run. The scan's page still shows the parameters of the latest run.
