# What a store spends on taking pieces in

## Problem

An alert waits for its store's last piece, and the store is one thread. The targets were 1.6 GB/s a worker core on shape L with a
fifth of SST's delay, twice SST's rate on S with half its delay, and 90% of the capacity when ten times as much is offered.

On S a profile gave a store 11.5 ms a step on a Zen 5, of which 4.3 were the kernel's. A third of the rest went into tallies, a dozen
of them a step. The three executors took 15 ms, and about 60% of that was in the native loops.

## What was tried

Each row compares two settings of one build, in two pairs of runs on a Zen 3. The host was busy during the second pair.

| Change | With | Without |
|---|---|---|
| Large pieces are received in up to three threads: the alert on L, in ms | 195, 243 | 254, 363 |
| Demoted executors get small pieces in batches: GB/s a core on S | 0.57, 0.42 | 0.40, 0.40 |
| The same: the alert on S, in ms | 17.2, 19.6 | 20.7, 20.2 |

Both were [once dropped](transport.md#receiving). The threads were then judged by waiting puts, and the batches also held back the alert. Two
smaller changes were not measured apart: `Got` now rides on the next message to the rank, and only the first rank to put a step and the last
to vote for one cause a tally. Batches make an executor look cheaper, so its demotion flapped until the threshold got a hysteresis.
The batches have [since been removed](control-plane.md).

## Result

One run each on a Zen 3, pinned, with `wait=False`, and all answers right. L has a step every 2.5 s, and S every 80 ms. The host kept
the second column's run waiting three times as long as the first's, and SST's on S nearly five times.

| | 0.3.0 | 0fe2adf | SST |
|---|---|---|---|
| L: GB/s a worker core | 1.08 | 1.04 | |
| L: alert, ms | 267 | 237 | 936 |
| S: steps a second | 56 | 52 | 50 |
| S: alert, ms | 16.3 | 19.2 | 19.1 |
| S: last result, ms | 22.4 | 30.4 | |

So every target for S and L is missed, and S may be somewhat slower than it was. On a Zen 5, L gave 1.6 to 1.95 GB/s with or without the
threads. Over 80% of L's time is the kernel's copy and three native passes over memory. On S those alone take about half of the time, so
twice the rate would leave nothing for Python. It needs a native receiver, and one pass for all three analyses.

## A flood

At 330 steps a second, a worker that could analyse about 50 managed 23. Each skipped step sent a ledger, and for each ledger the store
tested every piece of its backlog. It now tests each step once, and a flooded scheduler sends a ledger every 25 ms at most. That
gave 42 on the same busy Zen 5.

`benchmarks.overload flood` on a quiet Zen 3, where the capacity was 35.6 steps a second, gave 96% of it at three times that rate, and
60% at ten times. What remains grows with the offered rate: every rank reports each skipped step, and the first report causes a tally.

So we had all ranks but the first report skipped steps only once a tick (`a452ced`). At ten times capacity it analysed 17.2, 18.0 and 15.4
steps a second, which was 82, 91 and 46% of that run's capacity. Without it, in turn on the same machine, there were 16.8 and 8.6 (78 and 38%),
and a first run that fresh memory spoiled. That lies within the noise, so the rule left the tree again. Those stretches took 4 s each.
The rate was nearly as low at three times capacity as at ten, which seemed to point away from the reports.

It was the reports after all. That rule had exempted the first rank, whose report of each step still woke a store and began a tally. Now a rank
that has only skipped steps keeps quiet for 200 ms, and the first rank for 20 ms (`45f3254`). With 450 steps a second offered, that took the
analysed ones from 16-22 to 33-35, where the capacity was 34-42.

The benchmark used to measure the capacity on fresh memory, which could flatter the ratio, so it now begins with an overload. Five runs on
a Zen 3 at `4fbf32b`, with all answers right:

| Run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Capacity, steps a second | 32.0 | 30.7 | 31.7 | 23.7 | 23.4 |
| Share of it analysed, at three times that rate | 105% | 98% | 98% | 97% | 107% |
| At ten times | 102% | 89% | 96% | 101% | 127% |

The target was over 90% in each, and the second run misses it. The host kept the last two runs waiting, so their capacities are too low, and
their shares say little.

The rungs and the flood were measured half a minute apart, and the machine's speed drifts: at one offered rate, stretches of one run gave 23 to 35 steps a second. So the benchmark now
offers 1.25, 3 and 12 times the best rung in turn, three times over. Five runs in a row on an idle Zen 3 at `94d3bbb`, in analysed steps a second:

| Run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| At 1.25 times | 33.3 | 34.7 | 28.1 | 30.1 | 27.9 |
| At 3 times | 34.9 | 35.3 | 31.5 | 34.0 | 31.4 |
| At 12 times, which came to 10.6 to 12.8 times the row above | 29.7 | 31.2 | 26.7 | 32.6 | 30.0 |
| That as a share of the first row | 89% | 90% | 95% | 108% | 108% |
| And of the second | 85% | 88% | 85% | 96% | 96% |

I had meant the first row for the capacity, but it is the lower one in every run. At 1.25 times the backlog grows throughout the stretch, so the workers also take in pieces that they have
yet to analyse. The old rungs had the same bias, which with the drift explains shares over 100%. The capacity is now the best of the three rates, and **by that the target is missed**.

The loss looked real: 14 of the 15 floods were slower than the stretch before, by 3.4 steps a second on average. We looked for it on a busy Zen 5, where the ranks could not always reach the rate.

| Guess | Trial | Result |
|---|---|---|
| Offers come too late, and workers idle | An analysis that sleeps, at 44, 105 and 420 steps a second | No. It analysed 33 to 36 at each, and never paused for over 41 ms. |
| Ranks move between the workers | The five runs | No. Each ended with 16 and 16. |
| The stores do more | Their CPU time at 105 and 420 steps a second, with four ranks and equally many analysed | About 2% of a core more, spread over sending and the records of skipped steps. With 32 ranks at 250 a second, nothing showed. |

That accounts for a fifth of the loss. Untried: that the 16 busy rank processes slow the workers' cores through shared caches, which ranks on another machine would not.

### It is the offers, not the skipped steps

Counting a store's messages showed that a skipped step costs almost nothing by now. A stretch of them has one record, and at 400 steps a second there were about as many records, polls and
statuses for each analysed step as at 100. What overload does add is run states: 38 a second, where a run that keeps up has 16. Each freed credit was offered within 25 ms, every rank answered, and
the verdict took the next run state. That is so at 1.25 times the capacity as at ten, so the benchmark's capacity suffered from it too, and its shares hid most of the loss.

Three runs of each on an idle machine, in turn. The three rates followed each other without a rest, and each figure is the mean of nine stretches:

| A run state at most every | Analysed at 44, 100 and 400 steps a second | The stores' CPU for a step at 400 | The executors' |
|---|---|---|---|
| 25 ms | 37.3, 37.0, 36.6 | 13.7 ms | 13.0 ms |
| 100 ms | 41.7, 44.3, 42.1 | 10.7 ms | 12.1 ms |

The busier worker's core was full in every row, so nothing waits. Single stretches at one rate differ by 10% or more either way, and the executors' time for the same work moves with them. So much of the
spread between runs is the machine's, and taking the best of three noisy means for the capacity makes the benchmark strict.

We did not keep the plain 100 ms. A small run's `put` waits for its verdict, and quick analyses would empty their window in that time. Instead only the offers wait, for 100 ms or until a quarter
of the backlog is committed, and their verdicts follow within 25 ms. That makes 20 run states a second. Under overload the accepted steps now come in somewhat longer bursts.

With that, five runs in a row of the unchanged benchmark gave 94, 91, 97, 100 and 95%, at 9.9 to 12 times the capacity. The margin is within the noise of a run. The stretches at 1.25 times were again
the slowest in four of them, as their backlog is still growing.
