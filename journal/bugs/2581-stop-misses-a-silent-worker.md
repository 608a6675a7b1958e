# 2581: `tailrace stop` does not name a worker that has only just fallen silent

State: fixed. Harm: promise. Found by the record tester.

## How it showed

A worker was cut off, and `tailrace stop` began 0.1 s later. It exited with 0 and said nothing. The worker and its stand-in lived on.

## Cause

The command named only the workers that the scheduler had already left out, which takes 1.5 s. It ignored every error of its own calls, since a worker that stops gives no answer either.

## Fix

It probes every worker before it stops any, and names those that do not answer.

## Test

`test_stop_names_a_worker_that_has_only_just_fallen_silent` in `tests/cluster/test_stand_ins.py`.

## Cost

One more question to each worker. A silent one delays the stop by up to 3 s.

## What did not work

Going by the errors of the calls to stop was rejected on paper. Through a tunnel every worker is out of reach once the scheduler has ended.
