# 980: A worker that lacked a module is never tried again

State: fixed. Harm: promise. A lead of the core tester, shown in the simulator.

## How it showed

The manual says that a benched worker is tried again. One that was benched for a missing module stayed there for as long as the job ran, even once the module was installed.

## Cause

Its load error was kept until the pipeline ended.

## Fix

The unfit workers serve one common term, and their errors are forgotten when it ends. See [901](901-unfit-joiners-fail-steps.md).

## Test

`test_a_worker_serves_once_its_missing_module_is_installed` in `tests/simulated/recovery/test_benching.py`.

## Cost

While the module is missing, each try takes two epochs or more: after 3, 9 and 27 s, and then every 45 s. A job that no worker can load is not tried again on those workers.

## What did not work

At first each unfit worker had its own term. With six of them and slow copies, a simulated cluster went through 37 epochs and had published only 18 steps.
Sharing the terms of the workers that are benched for a cut was rejected on paper. Such a term would outlast the job, and keep a worker idle for no reason.
