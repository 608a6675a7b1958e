# What must the plan count of a step's own values?

The manual promises that the limit which `tailrace plan` names will do. It did not for a plain power spectrum ([4407](bugs/4407-planned-limit-fails-every-spectrum.md)) or a concurrent `apply` ([4409](bugs/4409-concurrent-apply-fails-at-the-planned-limit.md)).
The plan counted only the values that wait, and left the rest to a margin of 15%.

## The rule

Whatever the compiler can know has a line in the plan. Only an analyst's own code is left to the margin.

| What | Where it counts |
|---|---|
| The values that wait, and now those that are about to be sent | The executors' share, for the largest analysis of each job |
| The values that are used at once, in their worst order, with each task's workspace | The executors' share, once for each priority |
| The store's copies of values that travel, 4 MiB of copied pages for each executor, and 32 MiB for a stand-in | In no share. They come out of the margin first, and then out of the room for data. |
| The own code of a job above the lowest priority | It keeps the executors' whole share ([4408](bugs/4408-lower-job-gets-the-top-one-killed.md)). |

`graph/compile/footprint.py` makes the estimates. A task's workspace is one copy of its value or its largest input, unless its template says otherwise.
A kernel that works in tiles reserves no copy of its input. Its few MB of temporaries are left to the margin.

## What the estimates missed

We ran 80 expressions through the runner under `tracemalloc`, and compared each peak with its estimate. The figures are in pieces of float32.

| Expression | Peak | First estimate | Peak in slabs |
|---|---|---|---|
| `np.fft.fft2(u)` | 12 | 4 | 5.5 |
| `np.fft.rfft(u)` | 5.1 | 2.1 | 2.6 |
| `np.fft.fft(u, axis=1)`, across ranks | 22 | 11 | 9 |
| `np.unwrap(u)` | 5 | 2 | within the estimate |
| A weighted quantile | 10 | 1 | within the estimate |
| `np.einsum("tijk,tijl->tkl", u, u)` | 4.3 | 1 | unchanged, and now declared |

NumPy transforms float32 through whole copies in complex128. Reserving twelve pieces would have asked for about 2 GB for a spectrum of 48 MB.
So functions of whole lines now run on slabs of 131,072 elements (`executor/kernels/slabs.py`). A slab was a quarter of a piece in this table, and is a ninetieth of a piece of 48 MB.

A tester's wider screen found estimates that the margin did not cover: [5201](bugs/5201-variance-fails-at-the-planned-limit.md) and the two bugs after it.
A weighted histogram with uneven bins (2.3 pieces for 2) still exceeds its estimate. Dask's own tasks now reserve eight copies.

## How the limits rise

These are the limits that `tailrace plan` names, at `b4ebbfcf` and now.

| Jobs | Before | After |
|---|---|---|
| Halden's three analyses, 4,096 ranks on 256 workers | 12.4 GB | 12.4 GB |
| The target's ten, with even ranks and one priority, 16,384 ranks on 256 workers | 28.4 GB | 28.4 GB |
| The same, 512 ranks on 8 workers | 31.2 GB | 31.2 GB |
| A sum, two ranks of 48 MB on two workers | 465 MB | 505 MB |
| A spectrum of the same | 465 MB | 567 MB |
| `apply(concurrent=4)` of a step of 31 MB | 261 MB | 720 MB |
| A POD with `spare=60`, whose state has 398 MB, on two workers ([4410](bugs/4410-pod-passes-the-limit-at-a-redistribution.md)) | 1,630 MB | 2,150 MB |

Large workers do not notice, since their margin of 1.5 GB holds all that is new. The long checks' least limits rose from 527 to 603 MB (`tight-memory`), 530 to 541 MB (`hanging`) and 695 to 752 MB (`hanging-carried`), so they now take them from a refusal.
All these figures are from before tiled kernels lost their workspace, which can only lower them.
To upgrade, run `tailrace plan` again.

The estimates are on the safe side. The spectrum peaked at 367 MB and the concurrent `apply` at 376 to 437 MB.
Ten other jobs ran at their planned limits, three of them through the loss of a worker. None failed a step, and they peaked at 33% to 75%.
Most of the gap comes from the rule that executors get at most 30% of the limit. Values between ranks of one worker are also counted as if they travelled.

## What did not work

Adding the stand-in to `BASE_BYTES` shrank every share, even that for results. A day of numbers no longer fitted where the manual says, and seven tests failed.
Taking the new overhead from the loans as well cost Halden the fifth step of its 21 GB. Loans already leave the executors' whole share free, which covers it.

At first a tiled kernel too reserved a copy of its input. The mean of a static array of 112 MB then needed 520 MB in place of 336.

A restored state first counted with its size in use. A time average is saved without its log, and the difference put one machine of the target 71 MB over its 32 GB.
It now counts with its saved size. That is a little more for a POD, whose limit in the table is from before.

## What is left

The states that open saves hold are in no plan. Since [5695](bugs/5695-frequent-saves-fill-the-workers.md) only the two latest saves hold any.
