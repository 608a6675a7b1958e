# 1605: A call that waits out a scheduler's restart goes by old news

State: fixed. Harm: wrong. Found by the third core tester.

## How it showed

`client.steer` said that no simulation was running in mid-run, `client.job` raised `KeyError`, and `submit` of a recipe could raise a bare `StopIteration`. 0.5.0 has it too.

## Cause

A scheduler that has yet to learn the jobs sends no placement, so that readers keep theirs. The client took that to mean that its own was current.

## Fix

The answer says that the scheduler is still learning, and those calls wait for it, as a new client always did. `status` does not wait. It shows what the client last knew, and what the scheduler waits for.

## Test

`test_a_client_waits_for_a_new_scheduler_to_learn_the_jobs_and_never_goes_by_its_old_news` in `tests/cluster/client/test_resubmitting.py`.

## Cost

A field in `Overview`.

## What did not work

The first design held.
