# 7460: Another program's deep queue crowds a worker out

State: open. Harm: promise. Found by the tester of links, a model. It came with the grants, after 0.7.0, and is what is left of [7230](7230-grants-starve-behind-anothers-queue.md).

## How it showed

One worker took 4.8 MB/s from 32 ranks, through a hop of 100 Mbit/s that queues 300 ms. From the fourth step on, one other TCP stream filled that hop. Each row is one run, with steps of 2 s.

| | The lower job's delay at steps 3, 7 and 11 | The latest alert |
|---|---|---|
| 0.7.0 | 4.3, 1.6 and 1.6 s | 0.4 s |
| 86b05743 and later | 7.8, 12.1 and 16.9 s | 0.3 s |

Before the other stream began, both took 0.8 s. With [the script](../testers/links-trial.py):

```sh
links-trial.py DIRECTORY --mbit 100 --machines a --ranks 32 --processes 1 --steps 13 --noise a --only alert modes --queue-ms 300 --chunk-bytes 300000
```

## Cause

A lull may add only 100 ms to the round trip, or the time of 512 kB. Behind a longer queue a worker thus gets under 1 MB for each round trip, which here was about 3 MB/s.
0.7.0 had no such limit for a worker as a whole, only a window for each rank. The limit bounds the queue if the workers' clocks disagree: see [the budget](../budget.md).

That limit [has gone](../one-control.md), and the case gained little: 2.8 to 3.9 MB/s of the 4.8 that it needs, against 3.1 before. So it was not the whole cause.
The full queue also drops the worker's packets, and TCP then takes about two round trips over a grant. A budget holds only 1.25 of the quickest.

## What did not work

A budget of 1.5 or 2 round trips gave 3.0 to 4.9 MB/s, and lengthens the queue on every long path. Grants of whole bodies with no budget gave 4.5 and 4.8, but made an alert 2 to 5 s late on a slow link with a deep queue.

One idea is untried. A lull could time a whole grant, and not just its first byte. That time includes TCP's repairs, and would lengthen the budget only where packets are lost.

## Test

`test_workers_keep_their_rate_where_another_programs_queue_also_drops_their_packets` in `tests/unit/worker/test_path_budget.py` is an expected failure. The earlier one, whose hop drops nothing, now passes.
