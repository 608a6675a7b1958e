# 9205: A campaign that 0.6.0 ran under a name starts afresh after the upgrade

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

With the same `TAILRACE_SIMULATION` in both batch jobs, the restart said that it had another name than the runs before.

## Cause

The early formats have no names. That was read as the empty name, which is another simulation's.

## Fix

Such a run is a candidate for a restart of any name. It is saved again without a name, since a recorder rewrites the list before the restart comes.
A list that 0.7.0 or 0.8.0 has rewritten no longer shows this, and needs `follows` once.

## Test

`test_a_run_of_a_format_without_names_may_have_had_any` in `tests/unit/campaign/test_campaign_states.py`.

## Cost

None.
