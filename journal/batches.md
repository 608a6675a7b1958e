# Changing the workers in batches, and by machines

## The problem

At [the full width](full-width.md) an epoch stops 256 workers for about a second. A rack's loss of power cost one epoch. But a rack that retired cost 4, one that joined cost 14, and one slow link cost 12, and 5 more once it was fast again.
Each worker came, left, was benched and was recalled by itself. And an epoch that follows another directly finds workers still installing, whose silence then ends it too.

## Stories that show it

`tests/simulated/wide.py` plays these stories on any number of machines with eight workers each. The earlier stories could not show the bugs, because an install took no time there.
Here it keeps a worker busy for 0.2 to 0.8 s, and a newcomer for up to 2.2 s. A slow link has a queue of one second, and loses a tenth of the messages while that is full.
There is one rank for each worker, and there are no grants and no timings, which belong to the shell. A story takes about a minute at 256 workers.

| Story | Workers | Epochs before | With batches | With machines too |
|---|---|---|---|---|
| A rack loses power | 256 | 1 | 1 | 1 |
| A rack retires over 1.3 s | 256 | 4 | 2 | 2 |
| A rack joins over 4 s | 256 | 5, one for a false detour | 1 | 1 |
| A machine misses a takeover | 64 and 32 | 3 | 2 | 2 |
| A machine's link is slow | 64 and 32 | 9, and three sound workers benched | Over 2 | 2 |
| One worker of three gets a tick every 2 s, for 16 s | 3 | 5 | 5 | 1 |

The false detour showed at 256 workers and not at 64.

## When is a batch complete?

We looked for a fact, and found none.

- **A worker's `--count`** says when its machine is complete, but nothing says how many machines are coming.
- **The last epoch having settled** spaces the epochs, but where they are quick that is a few milliseconds.
- **A boundary between steps** comes all the time when the cluster keeps up.
- **Taking the first newcomer at once, and gathering only the rest,** keeps a lone worker quick. But retiring then costs three epochs: two to bench the leavers, and one to forget them.
- **A fixed window from the first arrival** is the simplest rule. It needs 3 s to cover a rack in two epochs, and every lone worker would wait that long.

So a batch stays open until no worker has come or gone for 1.5 s, which is the usual timeout for a silence. It closes after 7.5 s in any case, so that a stream of newcomers cannot keep a leaver until its batch system kills it.
A planned epoch also waits until the present one is 3 s old and has all copies in their places. Arrivals over 4 s therefore cost two epochs at most, whatever their gaps.
None of this applies while no job gets steps, since an epoch then costs nothing.

Two exceptions came from failures.

- A test showed that the wait kept both copies on one machine for 3 s longer. So a worker that the second copies need does not wait for the epoch to settle.
- A flood can keep copies from settling for minutes (10002), and new workers are the cure for a flood. So that wait ends after 15 s, as the wait for a boundary does.

We kept the epoch that forgets the leavers. Without it their peers probe them for good, and the workers that stay on their machines do not get their memory.

## Silence in a new epoch

A rank counts its primary's silence from the moment that it hears of that primary. The rank cannot know whether the primary is still installing, but the primary does.
So for 3 s after an install, a primary upholds a complaint only if it has itself missed those ranks for the timeout. It already did so after its own late heartbeats. The ranks' code is unchanged.

## A machine as a whole

These rules were added one after another, and the figures are the epochs of the slow link's story at 64 workers.

| Rule | Epochs | What was left |
|---|---|---|
| Before | 9 | Sound workers lost ties, by seniority. |
| Ties go against the machine with more cuts or longer round trips. Its other workers go with the loser, and their holds end together. | 8 | No sound worker was benched. But probes pass an idle link, so the machine came back after 3, 6 and 12 s, and flooded it each time. |
| It comes back without ranks, and the balance's tests of the link decide when it gets any. | 2, 4 and 7 in three seeds | Epochs ended for a silence that was over, or excused by the round trips, when the reports came. |
| Such a cut stands, if only that machine has long round trips. | 2 in four seeds | The return of its ranks is a third epoch, once the link is fast again. |

We decided against four other rules.

- **A test of the link on the bench** would save the second epoch. But only a comparison with the other workers says what is fast enough, and the balance already makes that.
- **A first hold of 30 s** is simple, and costs four epochs for 45 s of slowness, with a flood at each return.
- **No allowance for the round trips of a lone slow machine** would bench it sooner. But a machine whose link is full because of a hot rank looks the same, and the rank would take the trouble to the next one.
  For the same reason a cut stands only if no other machine has had long round trips lately.
- **Benching a machine for as long as two of its workers are cut off** would keep six sound workers out for a firewall on two ports. They go only at the moment of a loss, and return when their hold ends.

A worker that returns while it is held down used to end an epoch, only to be put on the bench. Now it waits, linked to the scheduler, until it may serve.
That uncovered another mistake. A worker that stayed late had kept missing those seals, by luck. Now it was recalled, and lost again. So a hold leaves out the ticks that the worker loses while it is much later than the others.
Our first rule kept it out for as long as it lost any. That would have kept a worker that shares its core out for good.

## At the full width

These are the lead's runs on separate machines, with the worst alert's delay and the epochs. Some machines had up to 70% of their time stolen. The later run has the other fixes of that day too.

| | Before | After |
|---|---|---|
| A rack is cut off | 1.5 s, 1 | |
| A rack retires | 3.2 s, 4 | 0.8 s, 2 |
| A rack joins | 12.3 s, 14 | 4.9 s, 1 ([10203](bugs/10203-new-workers-get-ranks-while-cold.md)) |
| A machine's link is slow | 11.0 s, 12 | 0.9 s, 2 |
| It is fast again | 1.9 s, 5 | 1.9 s, 1 |

A run in between found two more bugs: [a link's test that passed wrongly](bugs/10201-returning-link-passes-on-old-rates.md), and [detours for ranks that are slow themselves](bugs/10200-slow-ranks-set-off-a-run-of-detours.md).

## What fresh seeds found

- The generator's seed 7005, with `maintenance` and `faults`, never recalled a worker. An old report of silences had come late, and a worker that waits for its epoch sends no newer one. The scheduler now ignores such reports.
- A machine that the second copies needed came back early, but one of its workers still reported a silence. That one then sat out its whole hold, since nothing needed it any more. An early return now ends the holds of the whole machine.
- In the `maintenance` seed 1800326, copies stayed on one machine for 2 s after there was room to move them apart, because that move waited for the epoch to settle. It no longer does.
  The seed still failed, 0.2 s before the plan found that room. That was [the check's mistake](bugs/11202-the-check-of-machines-forgets-coming-steps.md).

## What it costs

- Under a running job, a worker joins or begins its handover 1.5 s later, and up to 3 s later just after an epoch.
- The status does not list a worker that waits for its batch, or for the end of its hold.
- A machine that was benched for a slow link gets its ranks back only after two windows of timings, which take 8 s or more.
