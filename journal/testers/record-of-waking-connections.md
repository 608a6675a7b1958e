# The record of the main job amid long cuts

By the record tester, a model, after 0.7.0. It wrote none of the code under test.

## What was tried

`python -m tests.promises.waking` runs a derivative, an incremental PCA, an alert and a time average on three machines and four ranks, in private network namespaces.
It cuts off some ranks, all ranks, a worker, the leading scheduler, the analyst, or ranks together with a worker, or it cuts ranks from one worker. A cut lasts 8 to 40 s.
Then the old connections wake 2 to 10 s before the new ones, or after them, or one by one. Meanwhile the ranks redistribute, and an analyst steers, and submits, replaces and cancels a second job.

Eight runs had 86 cuts, 35 redistributions and 247 visiting jobs. Of their steps, 2,885 were accepted and 1,330 skipped.

| Promise | How the record was checked | Violations |
|---|---|---|
| Saved | Every accepted step is used by every analysis, none is `lost` or `failed`, and `close` leaves none behind. | 0 |
| Whole and ordered | Each analysis has each step once, in order. Each value matches NumPy on just the steps that it used. | 0 |
| Bounded | All ranks and analyses have one verdict. No put takes over 200 ms, apart from waits for a core. | 0 |
| Continuous | States and the derivative go on through redistributions. | 0 |
| Unattended | The cluster is whole and publishes new steps after each cut, with no help. | 0 |
| Steering | Rank 0 never sees an older value after a newer one, and ends with the last confirmed one or a later one. | 0 |

`tests.promises.campaign` (4 runs, 14,988 results) and `tests.promises.mixed` (2 runs, 4 faults) passed too.

## What was found

- [6440](../bugs/6440-comment-added-while-the-program-runs.md), by accident.
- [Why no step was accepted for a minute](../no-step-accepted-for-a-minute.md).
- A cancelled replacement of a dict leaves the old job `running` for a moment. That is no bug: it finishes the steps that it was promised. It had ended 10 s later in four tries of four, two of them after a redistribution.

## What this does not show

**The check did not catch 6001 when that fix was taken out.** With `Links.let_go_of_older` doing nothing, 42 cuts gave no violation. In the first 22 the visitors read an array that the main job reads whole, so the contract never changed.
They now read their own, but 20 more cuts still showed nothing. The bug's own case needed 65 cuts for 4 losses, so these may be too few, or the next visitor may mend the contract too soon. Only 26 of the 86 cuts above had the second array.

Steps were small (under 1 MB, twice a second). Contracted, Quiet, Apart and the workers' memory were not checked, nor were kills and pauses combined with these cuts.
