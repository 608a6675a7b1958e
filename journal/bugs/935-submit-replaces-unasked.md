# 935: `submit` replaces a job unasked

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

`tailrace submit` without `--replace` came while the scheduler restarted, and replaced the running job of that name.

## Cause

The command checked the name against a status that had no jobs yet, and then always asked for a replacement.

## Fix

It asks for a replacement only with `--replace`, or if the status shows the name's recipe as refused. Otherwise the scheduler decides.

## Test

`test_commands_that_find_a_scheduler_without_its_jobs_take_nothing_for_new` in `tests/cluster/campaign/test_starting.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
