# Links, late workers and clocks

The tester of links, a model, combined three changes with faults: [the measured budget](../budget.md), the refusal of a late worker's excuses ([7160](../bugs/7160-one-late-worker-holds-up-calm-ones.md)), and [the second test of a link](../stragglers.md).
All ran on real processes in private network namespaces, on four cores, of which the host took at most 6%. Most runs used [one script](links-trial.py), with an alert above a lower job. Each case is one run unless it says otherwise.
No data was lost, and no answer was wrong.

## Finds

| Find | State |
|---|---|
| With one foreign TCP stream in a queue of 300 ms, a worker sank to 0.4 MB/s of 12.5, and `close` had not ended after 140 s. 0.7.0 kept up. | Its author fixed that in 86b05743. |
| The same queue still holds a worker to about 3 MB/s. | [7460](../bugs/7460-a-deep-foreign-queue-crowds-a-worker-out.md) |
| A starved machine is excused during the repair that its return begins. | [7461](../bugs/7461-a-starved-machine-is-excused-as-it-returns.md) |

## What held

| Case | Result |
|---|---|
| `tests.promises.mixed` on links of 60 Mbit/s: Python, C and Fortran ranks, particles, priorities, 2 runs, 11 legs and 10 faults | There was no violation, and the slowest of 135 alerts took 1.0 s. |
| The workers' clocks step by up to months every 1.3 s, the ranks hold the GIL, and links have 60 Mbit/s. A worker is killed, paused and cut off, the scheduler restarts, and ranks pause. | In two runs all 24 alerts came, within 2.5 s, and the lower job had every step from its start on. |
| Clocks are spread evenly over the lull's 2 s, behind the ranks' one full link with a queue of 1 s. | After the first step the alerts took up to 0.16 s, against 0.11 s with equal clocks. |
| The same with a queue of 2 s and six workers, of which one is killed and one paused. The ranks close with a backlog. | No step was skipped, and the latest alert took 1.2 s. 0.7.0 skipped 3 as it started, and took 3.5 s. The lower job fell 35 and 32 s behind. |
| Uneven ranks, one link at a quarter of the others, skewed clocks, a paused scheduler, a cut from the ranks and a killed machine | The slow worker was left 30% of a share, and all 22 steps were computed. |
| A foreign stream in a queue of 50 or 150 ms | The lower job kept up. At 150 ms it took up to 3.7 s, against 2.2 s in 0.7.0. |
| One of three machines has the foreign stream, with a queue of 300 ms, before 86b05743. | Its ranks were moved away in two runs of four, and probably in a third. In the fourth they never were, which was the first find. |
| One of two machines shares a core with 24 busy processes, with 48 ranks. | All 70 steps were computed, and the latest alert took 1.0 s. |

## The judge's complaints

In many runs the judge said that the lower job's first one to three steps were "accepted, but never reported". It expects both jobs to begin at step 0, and these steps came before the second job's start.
Either its submit came after the first put, or the ranks held the GIL from the first job's start on, and so could not take the second on before they put. 0.7.0 does the same. With an early submit and a free GIL it did not happen.

## Leads

- A starved machine gets its work back every few seconds, as in 0.7.0, and each try delays the alerts by 5 to 9 s. Its two workers may take turns at that.
- Twice in one such run a stand-in took over from a healthy scheduler, which was waiting for the two healthy workers. Nothing was lost, and the cause was not traced.
- With 128 to 256 ranks and a starved machine, alerts took up to 20 to 33 s, against 3 to 13 s in 0.7.0. The other cores were full in at least two of those three pairs, the third also had a kill, and 0.7.0 often started late. So they prove nothing.
- Not tried: one worker with most of the ranks or with much heavier analyses, and steps of the ranks' or the scheduler's clock.
