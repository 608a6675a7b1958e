# 4413: A first step claims no memory

State: partly fixed. Harm: stops. Found by the suite, as bug 3585. A model that wrote none of the code measured the causes.

## How it showed

Four analyses that each move a whole field took a worker past the 572 MB that their refusal named, in 7 of 24 runs, up to 608 MB.

## Cause

An executor reported its first step's unknown peak as 0, so all first steps held their values at once.
An executor whose peak was under an equal part of the executors' share kept its freed heap, although the largest peak was lent that room too.
The test added up readings that were tens of milliseconds apart, and was off by up to 109 MB either way.

## Fix

A first step claims memory by the same guess as its loan. What executors take without asking is a part of what the largest peak leaves.
A claim is twice the peak again, without the margin of bug 3585.

## What is left

The stand-in scheduler, about 30 MiB, is in no plan. An idle executor counts as 6 MiB and takes 9. Values from peers need no loan.

## Test

`test_a_first_step_keeps_a_claim_between_its_batches` and the test after it, in `tests/unit/worker/test_scratch.py`. They were not run without the fix.
The test of bug 3585 now uses `tests/cluster/memory_sampler.py`. Of 22 runs on four cores, most of them beside other tests, 22 passed. The highest peak was 526 MB.

## Cost

No planned limit changes. First steps take turns on a tight worker. The time that this costs was not measured.
