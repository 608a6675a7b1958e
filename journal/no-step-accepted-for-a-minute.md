# Why was no step accepted for a minute?

## The problem

`python -m tests.promises.campaign DIRECTORY --seed 60293 --seconds 400` failed once on 0.7.0, beside 28 other checks. The cluster was whole, one worker was twice judged slow, and steering values went on coming.
But for a minute no rank was told `accepted` for a step that it had yet to put when the wait began. Only that description is left of the failure. The check now prints each rank's verdicts and the status when it gives up.

There were two guesses: one analysis had a backlog, or one of the two processes of ranks had fallen far behind the other.

## What was tried

All of this ran on the code that followed 0.7.0, on a machine with two to six times as many runnable processes as cores.

| Trial | Outcome |
|---|---|
| The same seed on two shared cores, and again on four with `--runs 2` | The wait never ran out in nine runs that were played to their end. In all nine the two processes of ranks ended at the very same step. Five ended with 45 to 60 steps pending on rank 0. |
| One of those runs, more closely | Three times a worker was judged slow. The steering value had reached step 953, and the last `accepted` step was 846. Steps were being accepted at about one a second, with 55 waiting. |
| No fault, but the analysis `slow` sleeps 1.1 s a step | **The same failure.** Two waits took 21 and 50 s, and the third ran out. Steering values came to the end, and workers were judged slow. The status said that `slow` was 420 steps behind and took 1.12 s a step. |
| No fault, but one process of ranks puts a step a second | **The same failure**, with the ranks at steps 760 and 114. Steering values came here too, since they read only rank 0. After `close`, the checker found no violation. |
| One process of ranks is stopped for 99% of each half second | A wrong guess at a way to make it drift. It caught up in each pause between the stops. |

## The cause

A step of the top priority keeps its second copy on its rank, and so stays `pending` until every analysis of that priority has used it. With small steps a priority may hold 64 (`MOST_STEPS`).
A new step thus waits behind up to 63 others, and an analysis that needs over 0.94 s a step takes more than the check's minute to come to it. The quick analyses publish it at once, which is why steering went on.
`BACKLOG_S` does not prevent this, since its 30 s are the simulation's. Only an analysis that spends 8 s on one step (`LINGER_S`) has its steps handed to the workers.

Executors run at a low priority, so on a crowded machine they starve long before the ranks do. That is why the backlog arose by itself, and the drift never did.

**Proved:** either guess gives all the symptoms without any fault, and the backlog comes close to the limit by itself on starved cores. **Inferred:** that the backlog caused the failure on 0.7.0.

## What was changed

Nothing in the system, since no promise is broken. The manual gives no time within which a step is accepted. Whole steps were skipped, memory stayed bounded, and the status named the analysis. The manual now says how long a receipt may stay `pending`.

| Option | Why not |
|---|---|
| Bound the backlog by the analysis' own time for a step. | It would keep results fresher, but skip steps that a passing slowness now costs nothing. It is a trade-off to measure, and no fix. Not built. |
| Hand a backlog to the workers, so that it is accepted sooner. | The copies would load workers and links just when they are overloaded. Not built. |
| Let the check wait for longer. | Its limit stays, since the original failure's cause is only inferred. If it fails again, a long row of `pending` steps on ranks that are level is this backlog. |
