# 9961: A stand-in replaces a sound scheduler as its worker returns from a cut

State: fixed. Harm: promise. Found by a simulated test of redistributions, and traced by the lead, a model.

## How it showed

A worker that kept a stand-in was cut off, evicted and taken back. Its stand-in claimed the cluster 0.2 s after the worker had heard the scheduler's heartbeat again.
Nothing was lost, but the cluster went through a takeover that it did not need. The test met this only after other changes had moved its random delays.

## Cause

The scheduler hangs up on an evicted host, which that worker reports to its stand-in as a vacancy. Nothing withdrew the report: it lapsed 0.4 s after it was last repeated.
A stand-in waits only 0.3 s for the other workers' answers. So if those were late, it claimed on the word of a worker that already knew better.

## Fix

A worker passes the first heartbeat after a silence on to its stand-in, which drops the vacancy.

## Test

`test_a_stand_in_claims_nothing_once_its_worker_hears_the_scheduler_again` in `tests/simulated/recovery/test_stand_ins.py`.

## Cost

One message within a machine, at the end of each silence.
