# 901: Two joiners without a module fail a job's accepted steps

State: fixed. Harm: lost. Found by the core tester.

The fix below was later withdrawn for that of [982](982-lower-job-benches-workers.md): a missing module then failed the steps again. [4504](4504-joiner-without-a-package-fails-steps.md) has the present fix.

This entry has the design for [905](905-sigterm-beside-unfit-workers.md) and [980](980-unfit-worker-never-tried-again.md) too.

## How it showed

Two workers joined that lacked an analysis' module, and one of the two old workers crashed. 48 of 86 accepted steps were `failed`, while a worker that had the module served beside them.
With six joiners it needed no fault.

## Cause

If two "veterans" could not load a pipeline, the job was blamed. A veteran was any worker that had served in the epoch before. But a worker loads a program only when it gets some of its work,
so a joiner without ranks became a veteran without ever having tried.

## Fix

`scheduler/membership/fitness.py` benches an unfit worker as long as any other is left. So a pipeline fails only once every worker that stays has tried it. The pipelines are taken one at a time,
from the highest priority down, so one that nobody can load does not keep an unfit worker on another.

A job below the top priority that is failing already benches nobody, or the higher ones would be crowded onto the next worker to join.

## Test

`tests/simulated/recovery/test_benching.py`. Both forms of the case now have every accepted step in the sum (89 and 91 steps).

## Cost

Each group of unfit workers that gets work takes one more epoch to find. A job of any priority can bench all workers but one, and the status is then `degraded`. See [982](982-lower-job-benches-workers.md).

## What did not work

The first fix still blamed a lower job if two of the workers that it had started beside could not load it. That spared the higher jobs' capacity, but failed accepted steps, which matters more.
Having every worker load every program would not find a missing module, because an executor loads only its own partitions' tasks.
