# Where does an epoch's second go?

## The problem

With 256 workers and 4,096 ranks, a tester saw every change of workers stop all of them for about a second. The goal was half of that on the same cores.
**It is missed.** An epoch is 10 to 20% shorter. The workers spend 44% less CPU time on it with ten jobs, and 20% less with one.

## The account

`python -m benchmarks.scale.epochs` runs 256 real workers and 4,096 real bridges on one idle machine of 32 cores, and kills a worker.
The table gives milliseconds after the crash, at which half of the processes, 90% and the last had finished each phase. "Before" is 3622ce58.
"After" is the changes below on the main branch at bd024712, so it also has other work, such as the cheaper count of a worker's ranks.
Each run had two crashes between steps and two at a put. Every answer was right.

| Phase | One job, before | One job, after | Ten jobs, before | Ten jobs, after |
|---|---|---|---|---|
| The scheduler has queued the seals | 6 | 9 | 7 | 14 |
| The workers are sealed | 28, 37, 39 | 28, 42, 45 | 41, 68, 82 | 48, 66, 73 |
| The scheduler has taken in all reports | 71 | 63 | 132 | 132 |
| It has planned | 78 | 75 | 144 | 152 |
| The log has the epoch | 85 | 82 | 155 | 160 |
| The placement has come, and is decoded | 163, 230, 345 | 125, 193, 232 | 238, 416, 663 | 210, 318, 385 |
| It is installed | 173, 316, 405 | 144, 250, 321 | 305, 520, 707 | 264, 408, 544 |
| The copies are in place | 216, 341, 415 | 169, 277, 335 | 404, 622, 939 | 341, 496, 785 |
| The programs are loaded | 280, 400, 433 | 222, 334, 375 | 841, 937, 1,000 | 766, 814, 841 |
| Every rank has been heard | 304, 407, 441 | 286, 351, 391 | 634, 820, 890 | 604, 738, 785 |
| The workers know that all is in place | 428, 439, 450 | 384, 388, 390 | 951, 957, 967 | 836, 842, 844 |

Those columns are one run each. These rows have every run that finished.

| | One job, before | One job, after | Ten jobs, before | Ten jobs, after |
|---|---|---|---|---|
| The whole epoch, ms | 424, 450 | 381, 390 | 967 | 778, 844 |
| The stores' CPU, s | 6.3, 6.2 | 5.3, 4.9 | 7.4 | 4.9, 4.9 |
| The executors' CPU, s | 0.47, 0.49 | 0.22, 0.21 | 4.7 | 1.8, 1.9 |
| The ranks' CPU, s | 3.3, 3.5 | 3.6, 3.1 | 6.2 | 6.5, 6.6 |
| The scheduler's CPU, s | 0.09, 0.09 | 0.08, 0.07 | 0.15 | 0.14, 0.14 |
| Cores in use at rest | 5.0 | 4.8, 4.9 | 8.0 | 7.9, 9.0 |
| The alert of a step that is put at the crash, ms | 582, 494, 576, 620 | 496, 464, 515, 460 | 1,403, 1,297 | 1,056, 1,078, 1,075, 1,324 |
| The alert of a calm step, ms | 94, 57, 83, 37 | 77, 142, 40, 24 | 487, 388 | 383, 305, 352, 171 |

There are fewer than three runs of each. A run with ten jobs takes 80 to 130 s, most of it to start 256 workers and to compile their kernels.
Two further runs of "before" with ten jobs met their time limit while the host held cores back, and so did all six of a first attempt.

**The second is CPU time, and no timer.** With ten jobs it was 18.4 s. On the 24 cores that the heartbeats leave, that alone takes 0.77 s, and the serial start adds 0.15 s.
The last workers are last because they wait for a core. With 40 workers, 128 ranks and one job on four busy cores, a machine's pause was noticed after 0.32 and 0.37 s, and its return delayed the alert by 0.15 s.

## What was cut

The changes were not timed one by one at full width. Each shows in a row of its own, or in a profile of 16 to 32 workers on a busy machine.

| Change | What it cost, and what it gains |
|---|---|
| An engine keeps a built-in program's tasks and their rules, if its partitions stay and the same values leave the worker. | Building them again was three quarters of an executor's time. With ten jobs on 16 workers, a seal that moves nothing costs a worker's executors 5.8 ms, and cost 15.9. The executors' row above is this change. |
| The scheduler sends a difference of up to 8 kB to each worker itself. | A failover's has 0.8 kB, and an eighth of the workers' loss 1.4 kB. 240 workers dialled a peer for it, which answered only after its own install. The last worker has its placement after 385 ms, and had it after 663. |
| A rank that has confirmed its clauses on the same link does not get them again, and a store keeps the sizes of its pieces. | Each took 5% of a store's time, and decoding was 14% of a rank's. The ranks' total shows no gain. |
| A `Hello`, a `LinkReport`, a rank's plain `Have` and anything at a fence cause no review. | A store made 33 reviews in an epoch, which took a quarter of its time. It made 26 without the first two kinds, and the ranks' offers caused most of the rest. |
| A program loads when its last fragment comes. | It waited for the next tick, up to 0.1 s, on each worker that got ranks. This was not timed. |
| The bytes of a pipeline that reads only summaries are not reported at a seal. | No plan counts them, so every rank seemed to send more than planned, and the scheduler planned each epoch twice. That was a quarter of its time with 16 workers. At full width the gain is within the noise. A pipeline that reads both summaries and elements may still cause it. |

## What failed, and wrong guesses

- **A timer.** The tester's delays were often 1.1 s, which looked like a lost SYN, or the second that a leftover waits. Pauses, returns, a retirement and joins showed no such wait on loopback.
  A slow shared folder would add to every epoch, since a seal reads the log and then appends to it. That took 3 to 11 ms here, and was not measured on the tester's MooseFS.
- **The scheduler's planning.** It takes 7 to 20 ms at this width.
- **The report before the farewells** ([patch](report-before-goodbyes.patch)). The scheduler could then plan while the workers tell their peers. With 32 workers the reports were in after 56 ms and not 70, along with the other changes.
  But the other order of messages draws other delays in the simulator, and a case at the edge of bug 521 then skipped two steps. That was not worth 2% of an epoch.
- **A cache for `memory.divide`,** which a store calls for each `Begin`. Tests change the constants behind it.
- **The first benchmark starved its ranks.** Linux divides the cores by session, and each worker has one, while all ranks shared one. The moved ranks then attached after 1.1 s. Each process of ranks now has a session too.

## What stands in the way

With ten jobs 13.4 s of CPU time are left, and half of the old second allows about 8.

1. **Every rank wakes,** although all but a few dozen keep both holders. That is 6.5 s, or 1.6 ms each, and its profile is flat. Ranks with cores of their own pay it side by side, so this machine overstates it.
   The stores pay too, with three messages to each rank and two from it. To end it, a primary would have to carry a rank's status into the next epoch. The status is what a new scheduler learns the verdicts from, and
   the rank's offer is what finds a lost piece. So that changes the fences, which this work was to leave alone.
2. **A store takes 19 ms with ten jobs, and about as much with one.** With 16 workers and one job it takes 12 ms, so some 8 ms grow with the cluster. We did not profile that part.
   The suspects are decoding all members, the ring of pulses, and the addresses of all workers for the excuses, each of which is worked out again in every epoch.
3. **Heartbeats take 5 to 9 of the 32 cores** all the time.
4. **Every pipeline begins all its admitted steps again,** which is 30 to 120 `Begin`s on each worker with ten jobs.

So fewer epochs will gain more than cheaper ones.
