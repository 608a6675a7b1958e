# Shorter turns of the scheduler

## The problem

No event loop should block for over 0.2 s at 65,536 ranks. With ten jobs the scheduler did so in every submit, failover and takeover.
Its plan of memory and its placement went through all ranks or workers in Python, and did that several times for one event.

## What each step gained

These are CPU seconds of the longest turn, from `python -m benchmarks.scale --ranks 65536 --parts events`. Each cell is the median of three runs, with their range.
The machine was overloaded: compiling the ten jobs, which no step changed, took 11 to 15 s, against 7 earlier. So only ranges that do not overlap show a gain.

| | Before | 1. No pass over all ranks | 2. Fewer plans | 3. No pass over all workers |
|---|---|---|---|---|
| The first submit | 0.64 (0.61-0.65) | 0.54 (0.50-0.59) | 0.69 (0.59-0.76) | 0.53 (0.51-0.57) |
| The mean of the nine later ones | 0.57 (0.56-0.62) | 0.47 (0.43-0.49) | 0.37 (0.35-0.44) | 0.37 (0.32-0.39) |
| A failover | 0.41 (0.28-0.47) | 0.23 (0.23-0.28) | 0.42 (0.25-0.42) | 0.18 (0.17-0.29) |
| The loss of an eighth of the workers | 0.68 (0.39-0.71) | 0.50 (0.49-0.56) | 0.41 (0.40-0.43) | 0.24 (0.23-0.44) |
| A new scheduler | 0.57 (0.49-0.80) | 0.86 (0.64-1.16) | 0.76 (0.76-0.95) | 0.48 (0.47-0.86) |
| All of a new scheduler's turns | 1.1 (1.0-1.7) | 1.6 (1.3-2.1) | 1.9 (1.5-2.2) | 1.1 (1.0-1.9) |
| An idle tick, ms | 5.7 (5.5-7.6) | 4.0 (3.9-4.4) | 8.2 (7.0-10.6) | 2.1 (2.0-3.1) |
| Ten jobs in one turn | 0.56 (0.43-0.57) | 0.38 (0.35-0.40) | 0.37 (0.36-0.39) | 0.36 (0.23-0.37) |

The last row gives a `ScriptedCluster` of 32 workers the 16,384 blocks and the ten jobs of `benchmarks.scale.bridges`, all at once.

1. Evening out looked at each of a worker's ranks for every move. It now bisects their sizes. The weights are worked out with NumPy.
   Of 3,000 random cases, 17 came out differently than before. The one that we traced was an exact tie between two ranks.
2. A failover built `Reservations` three times, and a submit four. They now do so once and twice, because the reservations that choose a placement also give its budget.
   For that, cancelled jobs end and old ones are forgotten before the ranks are placed, and not after. Whether a new job is worth a move now counts the results' measured sizes too.
   A recipe's document was checked twice, and now is once.
3. Each tick sorted all workers, and each new pipeline compared them all in Python.

## A worker that is cut off

An idle tick had been measured at 35 ms, in `Membership.would_change`. That runs only while a worker is benched, so the benchmark no longer shows it.
Called by hand with one of 4,096 workers cut off, it took 0.44 s, on each tick of 0.1 s: finding the sides of the cut took quadratic time.
It now takes 0.09 s, which is still far too much. With a retiring worker it takes 0.02 s, as before.

## The workers

In a profile of 2,048 real bridges on four workers, merging the ranks' votes was 31% of the stores' samples. Listing the partitions that wait for a resumed state was 14%.
`count_votes` now merges distinct values, and agreed with the old one on 20,000 random cases. It takes 0.29 ms for 512 ranks (was 0.61), 29 us for 16 (was 42), and 16 us for one (was 9).
The search for those partitions now stops at the first. Neither change has been timed in a whole run.

## What was not built

| Option | Why not |
|---|---|
| Start one recipe in each turn. | Each would be an amendment of its own, after which every rank works out its cut again. That is already 8% of the ranks' samples in a run of eight steps. |
| Judge a new job on the present placement, and arrange the ranks only if it does not fit. | The job might then be moved to a placement on which it was never judged. |
| Remember the arrangement from the submit until the new epoch. | It would have to be dropped on any change of jobs, workers or backlog. |
| Speed up the compiler. | Its profile is flat: no line has more than 3.3%. |

## A second pass

We sampled each long turn by itself. These are single runs on an overloaded machine, in CPU seconds, so only large differences count.

| Change | The part that it touches | Before | After |
|---|---|---|---|
| The ranks' places are remembered by the function's own arguments, so nothing has to be dropped. Evening out skips a pass when the least loaded worker has the full weight. | Placing ranks for the first job | 0.54, in two turns | 0.07 |
| A turn ends once it has taken a job on, and the next makes the amendment. | A later submit's longest turn | All of the submit | Half of it |
| The same for recipes, one in each turn. The amendment waits for the last, which answers the objection above. | Ten recipes at once | One turn, not measured | 0.24 in the longest, and 2.5 in all |
| Equal reads within a job are checked once, and a table is unpacked into one array. | Checking a document | 0.09 | 0.055 |
| A new scheduler opens the jobs and plans their memory in a thread. | That part of its longest turn | 0.49 | None |
| A report carries its run state packed, and only the latest is opened. | A new scheduler's whole CPU time, together with the other changes | 2.2 | 0.6 |
| Failure groups are remembered, and nobody is looked at for the bench if no rule can apply. | A failover's longest turn | 0.32 | 0.11 to 0.28 |

The benchmark used to count a thread's work as a block of the loop, also for the check of the declarations. It now counts it only as CPU time.
Such a thread still shares the GIL with the loop, so the scheduler's slowest answer on real sockets is the fairer figure.

## Wrong guesses

- **We thought that the scheduler had the longest turns.** The benchmark submitted no recipes. Once it did, every worker blocked for 2.5 to 3 s in each review while ten recipes waited among 4,096 workers:
  choosing who compiles took the largest of all limits once for each worker. That is now done once for each placement, and the worker's longest turn there is 0.04 to 0.11 s.
- **We read 0.23 s in a trivial function as noise.** It ran just after the reports' 4,096 run states were freed.
- **We took the ten jobs of the benchmark for a worst case.** They are equal, so the scheduler works out which ranks are alike only once. Ten different jobs cost a new scheduler's thread more.

The added turn shifted the simulator's random numbers, and three seeds then showed older faults: [3082](bugs/3082-blocked-job-keeps-the-next-run-out.md),
an epoch for the end of a detour around a worker that no longer served, and a second probe of every worker that raced with its own retry.

## The first step of 16,384 bridges

With 4,096 bridges on a busy machine, a rank cost 13 ms until its first step, and its worker 11 ms. No part of that is large. A rank makes five or six connections, runs 20 to 35 ticks, and works out its cuts, which is a tenth.
A fifth is the garbage collector, only because the benchmark keeps 256 bridges in a process. Two small things went: a worker reviewed all its ranks whenever one left the lobby,
and it switched to a thread for each of 3,800 buffers of one page. Neither was timed by itself.

## What is left

The first job still moves about 4,300 ranks one at a time. Moving many at once would place them differently.
While a worker is cut off, `Membership.would_change` still runs on each tick.

## On a quiet machine

Three runs of each, in turn, at 65,536 ranks. The later commit also has other work on the scheduler's idle tick.

| CPU seconds | Before the second pass | After |
|---|---|---|
| The first submit's longest turn | 0.36, 0.40, 0.35 | 0.27, 0.17, 0.19 |
| The tenth submit's | 0.23, 0.24, 0.23 | 0.11, 0.11, 0.10 |
| A new scheduler's | 0.39, 0.30, 0.31 | 0.12, 0.11, 0.09 |
| All of a new scheduler's work | 0.94, 0.79, 0.79 | 0.50, 0.51, 0.47 |
| Compiling ten jobs | 7.5, 7.1, 7.2 | 7.5, 6.2, 5.9 |
| Compiling a stencil on 16,384 staggered blocks | 3.5, 3.6, 3.1 | 2.0, 1.3, 1.3 |

A new scheduler's 3.3 s and a status of 0.3 to 0.6 s, which we had listed as misses, were within their goals here even before this pass.

## A third pass

| Change | What we saw before it | After |
|---|---|---|
| A lobby's ranks are read again only if that lobby has changed, and the lobbies are merged as sets (`Roll`). | While 65,536 ranks arrived, each tick of 0.1 s took up to 0.2 s on a busy machine. | Not timed by itself. |
| Pipelines that read the same share their sizes by rank, and a job's reads are unpacked once. | The tenth submit's longest turn took 0.10 to 0.11 s, and the first one's 0.17 to 0.27. | 0.07, and 0.13 |

Among scripted peers, the scheduler's longest turn is now 0.16 and 0.14 s in two runs on a quiet machine.
That benchmark compiles in the scheduler's process, so a submit finds its reads unpacked already. A real one takes an estimated 0.02 s more.

On real sockets, with all 32 cores busy, the slowest answer still takes 0.15 to 0.61 s. With 4,096 bridges, we once timed the scheduler's turns beside an answer of 0.57 s.
The longest took 0.09 s, of which 0.02 s were on a core. So we put most of the rest down to waits for a core, but have not shown that at the full size.

### A restart of 16,384 bridges

The first step came after 13.4 and 11.4 s, against a goal of 10. All cores are busy for that time, so only less work helps.

1. A new run placed its ranks afresh, so states moved. Its first job then evened the ranks out in a second epoch, and states moved again. A run of the same size on the same workers now keeps its places.
   The price is that a restart no longer brings neighbouring ranks back together after a failover.
2. Each question for an old state made the worker review all of its ranks, and each review searched all partitions for a missing state.
3. A rank allocated one buffer in each turn of its loop, and reported a vote after each. Tiny buffers now come four at a time, and a rank sends 3 reports in place of 7.

| Seconds until the first step | Ranks, cores | A first start | A restart | The restart's epochs |
|---|---|---|---|---|
| Before | 4,096, 8 | 9.9, 6.3, 6.5 | 7.7, 7.6, 7.4 | 2, 2, 2 |
| With 1 and 2, and a quicker compiler, in turn with the row above | 4,096, 8 | 6.4, 6.9, 7.4 | 6.4, 7.2, 6.3 | 1, 1, 1 |
| With 1 and 2 | 16,384, 32 | 12.5, 10.3 | 12.5, 10.6 | 3, 2 |
| With 3, and the rule below | 16,384, 32 | 11.1, 9.0 | 9.0, 8.9 | 1, 1 |

Our first rule held all moves back until the last recipe had come. Any small difference then caused an epoch at the worst moment, which loaded every job and read every state again.
A restart now moves ranks only if that takes 5% off the busiest worker. The third change shifted the simulator's random numbers, which showed [3482](bugs/3482-joined-steps-take-no-room.md).

The first start has gained nothing that these runs show: it took 9.95 and 9.4 s on an earlier day. In the run of 11.1 s, the virtual machine's cores waited 38 s in all for their host, against 7 s in the other.
