# Ranks that reduce: summaries and narrower floats

[One loop](copy-and-survey.md) has since replaced the turns of copy and survey, and ranks now make [sums](sums-on-ranks.md) too.

## Problem

An alert waited for 48 MB to learn three numbers: about 190 ms on shape L over loopback, and 2.7 s on links with twice the
capacity that the field needs. On links that could not keep up, even an alert of the highest priority skipped steps. But `put`
reads every element anyway, and a C probe on 13 threads said that finding the extremes during the copy cost nothing.

## A reduction is a request, and the worker can always make it

The compiler sees one job. Whether a reduction pays depends on all jobs, and on whether the simulation uses `buffer`. We reasoned
about three places for the choice, and built the last.

| Option | Consequence |
|---|---|
| The compiler decides for good. | Twenty jobs with an alert each make twenty passes, or the twenty-first is refused. |
| The scheduler marks some lanes when they start. | An urgent alert that comes late gets no summary, and a second reader cannot undo a narrowing. |
| The program takes either form, and the rank chooses for each set of lanes. | The scheduler has to predict the choice for its plan of memory, so both call `protocol/pushdown.py`. |

The worker makes a missing summary with the rank's own pass, so the two agree to the bit by construction. For narrowing, the
expression keeps its `astype`, which then meets elements that already have its type. So a state's identity does not change.
For that very reason a lag that is carried as state reads its few elements in their own type: a peek or a changed analysis may take that state up.

## The pass

Copies and surveys are separate walks over their own views. They take turns by stretches, and whichever is furthest behind in
memory goes next. That fuses an alert on any slice with the copy of any other, with no case for "the same box".

Times are ms for one thread and 48 MB on a busy Zen machine. The plain copy takes 2.5 to 3.2.

| Version | Copy and survey | Each further survey | To float16 |
|---|---|---|---|
| Stretches of 4 KiB, 11 operations a vector, both places always found, float16 in software | 7.6 | 3.0 | 14 |
| 1 KiB, 8 operations, only the place that is sought, float16 by the processor | 3.6 | 1.7 | 2.9 |
| The same with 512 bytes | 3.8 to 4.0 | 2.2 | |
| The same with 2 KiB, which stays | 3.3 to 3.5 | 1.6 | |

**We had guessed that a survey in the cache is free.** For one thread it is not: it adds a third to the copy, and a half among ghost
cells. It is free only while a node's ranks queue for memory, which is when the stall is long. Hence the limit of three passes.

Separate walks were not enough for the commonest case, an alert beside a copy of the same box. Rows of 8 floats among ghost cells were
collected twice, in 7.5 ms where the copy alone takes 3.0. Parts of the very same view now share one walk, which takes 4.5 ms.

Finding the first of equal peaks in C order is the hard part for a Fortran array. Searching row by row (5f3b25c) took 47 ms for one with a
first axis of 3 whose minimum was tied everywhere, as in a clipped density. A table of the C order of the first few axes makes it one vector
pass over each stretch that ties, for any shape: 4.6 ms. The price is 4.4 ms for 3.4 where the first axis is long and most stretches tie.

With AVX2 in place of AVX-512, copy and survey take 2.8 to 3.3 ms. With SSE2 alone they take 5 to 7.5 ms.

The pass sets the default floating-point environment and restores the solver's, since solvers flush subnormal numbers and trap on
overflow. Levels travel as bytes, because under flush-to-zero Python itself would take two tiny levels for equal.

## Passing the bulk data

**The link.** A third connection for each rank would need its own dialling, `Have` exchange and failure cases. The lifeline is idle, and
its loss already replaces the bulk link and offers everything again. So summaries use it, and rank 0's time label, which every result needs.
The request for a step's second copy goes there too. Behind the bulk data it freed no buffer in time, and in the simulator an alert beside a lag of 2
got 73 of 100 steps on links that carried a tenth. It now gets all.
Summaries cannot pass the network's own queue: with 256 kB queued on a link of 15 Mbit/s the alert took 0.6 s.

**The buffer.** A rank with no free slot cannot vote, and then the step is skipped for everybody. A vote "for summaries only" would
solve that in general, but changes tallies, verdicts and takeovers. Instead a step of summaries takes no slot, and the first priority
that is sent elements gets the slots as its window, as the top one always did. The price: a second priority with elements can still fill the slots on a slow link. A time window could too, until it was [guarded](#beside-a-time-window).

**The cores.** On shape S the alert first went only from 18 to 17 ms, since pieces of 1 MiB left together with their summaries. So the
elements now wait for longer, though never for more than a sixteenth of a step. Each cell is the range of three runs' medians, in ms.

| The elements leave after | Alert | Last of the three results |
|---|---|---|
| Before summaries | 17 to 20 | 27 to 31 |
| 2 ms, with the summaries (5f3b25c) | 16 to 18 | 26 to 31 |
| 8 ms (3137c03) | 15 | 28 to 30 |
| 14 ms, until [the report waited too](#the-report-waits-too) | 8.4 to 9.0 | 34 to 36 |
| A job of the alert alone | 8.3 to 9.4 | |

## With `buffer`

`put` makes no pass there, so a summary is a pass of its own in the background thread. On 12 ranks of 48 MB that thread took 13.7 to 14.1 ms a step
with the summary, and 7.7 to 10.3 without, as it did before (7.9 to 9.1). So a summary whose elements are sent anyway stays on the workers. Both ways are
in the code, since an alert of a higher priority still gets its summary: it must not share the fate of the elements.

## Wrong guesses

- **That sending less is always harmless.** A job of summaries had room for 64 steps, so the scheduler promised eight ahead, and a second job for the
  elements began four steps late. It would also have counted as a small run, where a default `put` waits for its verdict. Both now go by the bytes that are read.
- **That the plan could choose for every rank.** That took the scheduler 0.2 to 0.4 s at 4,096 ranks. It now works out one rank of each kind,
  in 0.07 s for a new job and 0.002 s after that, where it used to take 0.05 and 0.02.

## Results

Ranges of three runs' medians, on a quiet 32-core EPYC, in ms. SST's driver reduces nothing on the writer's side, so its 900 ms on L and 18 ms on S
are those of a transfer, and not a limit of SST.

| Measure | Before | After |
|---|---|---|
| Alert on L | 177 to 194 | 12 to 16 |
| Last of the three results on L | 323 to 361 | 341 to 398 |
| Stall on L | 32 to 41 | 33 to 36 |
| Stall on S, in six longer runs | 0.47 to 0.60, median 0.56 | 0.54 to 0.66, median 0.57 |
| Alert on S, in those runs | 18 to 21 | 9.0 to 9.3 |
| Last of the three results on S | 28 to 32 | 35 to 36 |
| Stall and background threads, 12 ranks of 48 MB | 24 to 25 | 19 to 24 |
| The same in float64, with `astype("float32")` | | 16 to 17 |

`python -m benchmarks.slow_links` puts 4 ranks of 48 MB and 2 workers in network namespaces, with an alert beside a PCA. One run each, on a busy machine:

| Each link, over its need | Alert, median and worst | PCA, median | Steps that the alert got |
|---|---|---|---|
| 2 and 2, with `--on-workers` | 2,676 and 3,766 | 2,722 | All |
| 2 and 2 | 17 and 103 | 2,684 | All |
| 2 and 0.5, with `--alert-priority 1` | 147 and 206 | 8,896 | All |
| 0.1 and 0.1, with `--alert-priority 1` | 597 and 1,142 | 160,000 | All 24, while the PCA got 5 |

An alert alone sends a frame of 142 bytes for each rank and step. With heartbeats and TCP's headers that is 1.8 kB in a step of 5 s.

## Beside 0.4.0

The two versions (cf99cc8 and 61f26e7) and SST ran in turn on one idle 32-core Zen 3, with the commands of `docs/performance.md`. Each cell is the
median of the runs' medians and their range, in ms. There were nine default runs on S, and three of the rest. No answer was wrong, and no step was skipped.

| Measure | S, 0.4.0 | S, 0.5.0 | L, 0.4.0 | L, 0.5.0 |
|---|---|---|---|---|
| Stall | 0.52 (0.47-1.3) | 0.58 (0.48-1.0) | 32 (31-35) | 32 (31-35) |
| Stall with `buffer` | 0.29 (0.27-0.96) | 0.29 (0.25-0.34) | 0.23 (0.21-0.23) | 0.23 (0.21-0.25) |
| Background threads' CPU | 1.9 (1.8-2.1) | 2.1 (2.0-2.2) | 14 (13-14) | 13 (13-13) |
| Alert | 20 (18-23) | 9.5 (8.7-10.5) | 218 (212-263) | 18 (13-18) |
| Last of the three results | 31 (29-37) | 36 (34-38) | 442 (403-484) | 379 (341-446) |
| GB/s a core | 0.42 (0.37-0.45) | 0.40 (0.38-0.43) | 1.07 (1.06-1.14) | 1.28 (1.16-1.40) |
| First step's stall with `buffer` | 13 (13-13) | 17 (6-17) | 2.9 (2.5-5.2) | 15 (11-18) |

The stall was to stay within 1.1 times that of 0.4.0. It is 1.02 times on L, and 1.12 times on S, where the ranges overlap. With the reductions off
S stalled for 0.59 to 0.78 ms, so these runs do not point to the survey. SST stalled for 1.7 and 106 ms, which is three times as long.

Three longer runs of S on a second such machine (48 steps, f2b3740) gave 0.63, 0.83 and 0.79 ms, in turn with 0.58, 0.57 and 0.71 for 0.4.0. Their bare
copies were as noisy: 0.73 to 0.87 against 0.58 to 0.97. Over all twelve runs the medians are 0.65 and 0.54, or 1.2 times. **So S misses the target**, by a
tenth of a millisecond whose cause we have not found. In one search each, the top rate on S was 50 steps a second, against 55 for 0.4.0 and 50 for SST.

The alert takes a fiftieth of SST's 929 ms on L, for a target of a fortieth. On S it takes 0.52 of SST's 18 ms, which just misses a half.
The target of 1.8 GB/s a core on L is missed.

With 4,096 ranks in 64 processes and `--no-wait`, none of 98,304 timed puts overran the bound of 200 ms (53dfe84), and the stall's median and worst were 132 and 172 ms.
On 0.4.0 one process overran it in one step, with 120 and 218 ms. These are single runs on two machines. An earlier run of 0.4.0 had 1,208 overruns, which did not recur. [stall.md](stall.md#what-a-put-that-does-not-wait-waits-for) explains them.

## The report waits too

A trace of every message on S showed what the alert's 9 ms were. The first rank's report of its new position made the scheduler offer another step.
So 64 schedules and 64 votes passed through the stores, and woke the ranks, among the summaries. A rank now sends its summaries alone, and
its report when the elements leave. That takes one more waking, which did not show in its threads' CPU time.

We changed the options from step to step within each run, so that all of them met the same machine. These are three runs' medians on an idle Zen 3, in ms,
with a step every 0.25 s. In turn with them, 0.4.0 had its last result after 27 to 30 ms.

| The report leaves with | The summaries after | The elements after | Executors' batches | Alert | Last of the three results |
|---|---|---|---|---|---|
| The summaries | 2 | 14 | 16 MiB | 8.7 to 8.9 | 34 to 35 |
| The elements | 2 | 14 | 16 MiB | 7.2 to 8.0 | 35 |
| The elements | 2 | 12 | 16 MiB | 7.4 to 7.7 | 32 to 34 |
| The elements | 2 | 10 | 16 MiB | 7.2 to 8.1 | 31 to 32 |
| The elements | 2 | 12 | 4 MiB | 7.1 to 7.5 | 31 to 32 |
| The elements | 3 | 12 | 4 MiB | 7.9 to 8.6 | 31 to 34 |
| The elements | 4 | 14 | 4 MiB | 8.9 to 9.6 | 33 to 34 |

There is a cliff. On a busy machine a pause of 10 ms was too short, and the alert took 17 ms in place of 8: each of its last hops then waits while a store
reads sixteen pieces. A pause of 8 ms gained the other results nothing over 10. The summaries leave after 3 ms for [the stall's sake](stall.md#a-tenth-of-a-millisecond-found).

## Beside a time window

A priority with a time window may have more steps under way than a rank has slots, or the window could not fill behind a slow analysis. On a slow link those
steps stayed in the slots and no rank could vote. In the simulator, on links that carry a tenth, the alert got 13 steps of 100 beside a window of 8.

| Option | Outcome |
|---|---|
| Limit that priority to the slots, like any other | Not built. A long window would never fill behind a slow analysis, which is the commoner overload. |
| Offer the step again without the elements, when its votes are late | Not built. A takeover relies on every worker knowing which pipelines an admitted step went to. |
| Ranks report their slots, and any job below an alert gets a step only for a free one | The alert got every step. But a lag of 2 on quick links lost 14 steps of 40 when the solver held the GIL, since the other ranks' reports were a step old. |
| The same, only beside a time window, and the scheduler waits for a slot until the step is next | Such a solver's alert lost a step to a late offer. |
| **The same, and it waits only until every rank has reported the latest put** | Every step, with steps of 0.1, 0.5 and 5 s, with and without the GIL. |

Ranks then free their slots early, and not when a vote needs one. They go by the tightest rank's number, or a rank with small pieces would hold so many steps that none was offered.
With real processes on links that carry a tenth, the alert got 30 steps of 30 beside a window of the whole field, after 0.4 s.

That rule (5c64c54) had a price at short steps, where there is no time to wait for the reports: the scheduler refused steps that the ranks had room for. These are 60 steps in the simulator,
with four slots, a lag beside the window, and a solver that holds the GIL. Each cell is for steps of 0.05 and 0.1 s.

| Slots are counted | The window's `ok` results on quick links | The alert's skips on links that carry a tenth |
|---|---|---|
| Never | 60, 60 | 24, 38 |
| Always | 0, 0 | 0, 0 |
| Always, and ranks free the latest step's slot too if a lag will need it | 0, 0 | 1, 0 |
| While a rank holds a step from before its last two | 0, 14 | 0, 1 |
| **While a rank holds an uncommitted step from before its last one** (f0a58d9) | 60, 60 | 0, 0 |

A committed step in a slot says nothing about the links, since a lag keeps it there. With steps of 0.03 s even a quick commit comes two steps late, so a step gets 0.1 s at least.
The alert then loses two or three steps of 60 on slow links. At 0.02 s four slots are too few with any rule.

A job with fewer than four slots is refused below an alert, and one with a time window never has a lean budget. So the rule meets neither.

**Memory.** Each priority kept one step's room from those below it, even if it was sent only summaries. With room for four or five steps, an alert thus cost
the job below it a third of its steps on quick links, and a window there never filled. Such a priority now keeps nothing.

## The quickest ranks' elements

On L the alert had gone from 15 ms to 25. We suspected the new order of sending, the limit on TCP windows, and threads that receive a whole piece in one turn.
A trace of every message showed something older. The ranks of a node finish their copies over 22 ms, and the quickest paused for about 15. So its elements began to arrive 7 ms
before the last `put` returned, and 13 ms before the last summary. They took up the workers' two cores, and each later hop of the alert waited.

We changed the options from step to step in one run on an idle machine. Each has ten steps, in ms. The stall was 33 to 35 in all of them.

| Option | Alert: median (range) | Last of the three results |
|---|---|---|
| A pause as long as the copy, and 12 ms at least (196fc19) | 30 (11-114) | 292 |
| The same, and the report leaves with the summaries | 52 (9-76) | 338 |
| The same, with no limit on TCP windows | 35 (11-91) | 319 |
| The same, and a thread receives 8 MiB in one turn | 30 (9-67) | 336 |
| A pause of the copy's time and 12 ms | 12 (6-141) | 350 |
| Twice the copy's time and 12 ms | 6 (6-10) | 333 |
| 50 ms | 6 (6-9) | 347 |

So none of the suspects alone was the cause, and we do not know which change made the collision dearer: e9c3403 took 12 ms on that machine, with a worst step of 31.
The pause is now four times the copy's time, between 12 and 50 ms (8b42a62), which leaves S as it was. Three runs gave alerts of 8.4, 6.4 and 7.4 ms. The other results pay about 30 ms of their 330.

## Narrowing and the time taken

The goal for `astype` to half the width was 0.4% of a 5 s step. With 48 MB of float64 a rank stalls for 13 to 14 ms, and its threads take 10 to 11. That is 0.46 to 0.49%, against 0.62 to 0.64%
without narrowing. With 96 MB it is 0.61 to 0.70%. Halving the bytes does not halve either part: the pass still reads all of them, and only about half of the threads' time is sending.

## An alert alone

In a step of 5 s a rank writes 660 bytes: 134 for its summary, 81 for its reports and 446 for 12 heartbeats, and rank 0 adds 52 for the time. On the wire that is 1.85 kB. Even
if a rank sent no heartbeats, TCP's answers to the primary's would take 0.8 kB. So 1 kB on the wire needs fewer heartbeats in both directions, and with them a later failover. We left it.
