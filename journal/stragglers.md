# One rule for slow and hung workers

## Problem

Three mechanisms dealt with a worker that answers but does its work badly, and two common troubles fell between them.

- [Placement by capacity](capacity.md) timed only the highest priority, only finished steps, and only time on a core. Beside a safety alert it saw nothing, and a task that sleeps on a dead mount never finishes.
- Suspension took every hang for the analysis' fault. So one machine's dead mount stopped that analysis until somebody killed the worker.
- Fitness benched a worker for one job's missing module, which took it from all jobs ([982](bugs/982-lower-job-benches-workers.md)).

## The rule

A step has **stages** on each worker: the link, and each pipeline's executor. A worker's speed at a stage is what its peers would take for its bytes, over its own wall time.
A step in progress counts for what it has taken so far. If a share of the ranks to match would clearly help, the worker gets that share for a term.
The move is also a trial. If the trouble turns up on another machine before the stage has once been seen well, the stage is excused for taking that long.

The trial replaced the pause for costly ranks, with its three timers. It also answers whether a hang is the machine's or the analysis', which nothing else can.
The moves that only brought results forward a little, and the table of waits that damped them, are gone: a worker with headroom must now be five times as slow.

## Figures

Six workers in network namespaces, 32 ranks of which four hold 86% of the data, 5 s steps, four buffers, and an alert of a higher priority. Each is one run on a busy 32-core machine, with every value checked.

| Trouble on the busiest worker | Before: skipped | After: skipped | Its work moves after |
|---|---|---|---|
| Its tasks hang for 120 s | 22 of 27, until it was killed | 0 of 26 | 12 s |
| Its tasks spin 50 times as long for 120 s | 11 of 26, until it was killed | 0 of 26 | 12 s |
| Its link has a fifth of the need for 80 s | 2 of 18, and an eviction | 0 of 18 | 18 s |
| Three single steps take 6.5 s | 0, and no move | 0, and no move | |

The finished rule ran the first two rows three more times each on a quiet machine, and skipped nothing. With a load of 130 to 160, the spinning case skipped 3 in two runs during which the whole machine stood still for 18 s, and 21 when it did for 62 s.
With steps of 1 s, each hang and each further try of that worker costs 9 or 10 steps.

Before, four of those skips blamed ranks that "send too slowly". A window in which only summaries arrived had been scaled up to a whole step. Such a window now says nothing.

## Choices

| Question | Options | Choice |
|---|---|---|
| One figure for a worker, or one for each stage? | With one, an overloaded job of a low priority hides every other trouble. | For each stage. A summary lists eight workers of a stage at most, and only those whose time matters. |
| Wall time, which had failed before? | It had relieved three workers in turn for a job that slept on one rank's piece. | The trial bounds that: one move, and one back. |
| A slow `apply` | The trial alone would cost one pointless move. Timing only tasks whose inputs are all local would miss halos and transforms. | Its calls are timed apart, since they work on all workers' bytes. A machine that is slow at nothing else is not found. One that hangs in it is. |
| When does a worker without ranks return? | The hung task could serve as a probe, but a one-off deadlock would then idle a healthy worker for good. | After 30 s, tripled at each relapse. In the runs above the first try came and went without a skip. |
| What of its executors meanwhile? | Ending them is simplest. But a joiner that needs 15 s to compile would be ended at 10 s on every try. | They stay. One that still hangs at the end of the term is replaced. |
| How does the scheduler learn of hot ranks? | Sizes by rank in progress reports would grow with the ranks. The top few would miss most of a beam. | Reports name the fullest worker. All sizes come with the reports on a seal. |
| What keeps that from repeating? | A growing wait. | Nothing is needed. A move is due only while the worker's real share exceeds the one that it was placed by. |

## Wrong guesses

- A step in progress as a yardstick: a lower bound on a heavy worker makes a light one that has finished look slow. Only finished steps count for the peers.
- Time since the last finished step: a coordinator that waits for the sick worker does the first half of several steps, and would be accused itself. Time is kept for each step.
- A trial ended once no reporting worker lacked a timing. In the simulator some had not reported at all, and a costly rank was passed on twice. It now takes a timing from every member.
- A trial also ended while the moved task had hung again for 8 s, and so was timed but not yet hung. The hang went round all three workers, was never suspended, and an alert beside it got 0 of 201 steps. A lower bound now ends no trial, and the alert gets all 201.
- A window without a whole step's pieces was ignored altogether. Behind 2 s queues a test of the link then read 0.4 MB/s for 2.4, with nothing to correct it, and ranks moved between equal workers. What a link has carried always bounds its test.
- Twice as slow and a second late was at first enough for a move. With a load of 60 on 32 cores, that relieved two healthy workers, and the spinning case skipped 3 of 26. With a load of 130 it skipped 1 and 4 even under the present limit, since healthy workers then really starve.

The first two were found on paper.

## Moves that could not help

In floods on [separate machines](grants-on-real-links.md), ranks left workers that were equal to the others, and came back while the run drained. Those runs kept no timings, so the causes there are not proved.
A trace of `benchmarks.slow_links` on one machine showed three faults. It had four workers, of which one had a link of a quarter of its need and the others of 1.5 times theirs, and a PCA below an alert.

| Fault | The rule now | What it changed |
|---|---|---|
| A link's capacity is the better of two windows, but one test of 0.3 s against one peer stood for both. The first move is due at about the tenth second, on that single test. | A test that finds less than the one before is repeated in the next window, against the next peer. | In the unit test, one poor reading made a link seem five times as slow, and now has no effect. A link that is really slow is still relieved after two windows. |
| A worker with a part of its share kept all of its second copies, and each step waited for the state to cross its link. | Below half a share it gives them up, as one with no share did ([4529](bugs/4529-slow-link-keeps-its-second-copies.md)). | After the move the PCA fell behind by 2.8 s a step, about as fast as before it. Now it does by 0.6 s, behind the ranks' own capped link. That is one run each, with 128 ranks. |
| Once the run had closed, a probation could end without any timing. The slow worker then got the backlog back. | It waits until the last steps are done, unless a task hangs. | The simulator's test has one move in place of two. On real processes that return had come 25 s into a drain of 59 s. |

**What a move costs the alert is unchanged.** In four such runs, with 64 to 256 ranks, the latest alert took 0.28 to 0.69 s. In two more, on cores that were probably short of time, it took 2.0 and 2.8 s. The 2 s of the separate machines were not reproduced on quiet cores.
A move still ends the epoch, and does not wait for a gap between steps while some stage is full.

With 4,096 ranks on four shared cores, one of eight equal workers lost its share because a lower job's first step had taken it 9.5 s, and the others 1.2 s. That rule is unchanged, since a starved machine looks the same.

## Cost

An analysis that hangs by its own fault on a few workers now idles those for 30 s, and costs two epochs. So does an honest task of over 10 s that is more than twice as long as both the time between its steps and all its earlier steps. It then starts again.
Each try of a worker that still hangs delays that analysis by about 12 s. If the work moves to a second machine that is sick too, the analysis is blamed.
