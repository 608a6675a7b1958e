# 7461: A starved machine is excused during the repair that its own return begins

State: partly fixed. Harm: stops. Found by the tester of links, a model. It came with the excuses, after 0.7.0, and is what is left of [7160](7160-one-late-worker-holds-up-calm-ones.md).

## How it showed

Two machines had two workers each, and 48 ranks put a step every 0.5 s. One machine's workers then shared a core with 60 busy processes. They lost their work, got it back 3 s later, and lost it again, as in 0.7.0.
In one run no alert came for over 20 s after such a return, until the run's time was up. In another the latest alert took 8.7 s, and in one run of 0.7.0 it took 11.7 s. So real processes alone do not prove a regression. With [the script](../testers/links-trial.py):

```sh
links-trial.py DIRECTORY --machines aabb --ranks 48 --chunk-bytes 100000 --period 0.5 --steps 70 --hog 0 CORE 60 0
```

The simulator shows it plainly. A machine returns from a pause, and then takes one turn of 16 s.

| The turn begins | Steps computed |
|---|---|
| As the machine gets its work back | 27 of 81 |
| 2 s later | 80 of 80 |
| As it gets its work back, with lateness judged during repairs too | 81 of 81 |
| As it gets its work back, with no excuses at all | 81 of 81 |

## Cause

The sums of lost ticks stand still during a repair. A worker's return begins a repair, which cannot end without that worker. If its sum is low at that moment, all of its excuses count.
A trace of the second real run showed this after a change of scheduler: a worker with a sum of 2 was granted 18 of 18 ticks in every 2 s, and the others had lost none.

## Fix

The sums now run during repairs too. Only a worker that may hold the only copy of something keeps all of its excuses, since nobody can go on without it. See [the comparison](../patience.md).

That alone was not enough on real processes, where the latest alert took 5, 13, 30 and 37 s, and one run did not end. One cause was [10251](10251-a-sound-worker-is-benched-for-a-starved-one.md).
The other was that a starved worker which answered the seal served on, although its own silence or its neighbour's had ended the epoch. A second rule had such a seal bench every worker of that machine that was much later than the others.

With it, in three more runs on a busy machine, the latest alert took 6, 9 and 14 s, where one run before these changes took 17 s. The lower analyses took 6, 16 and 35 s.
In the last two the machine was slow without being silent, so it was left to the balance, which waits for two steps and 8 s and for that worker's own timings. That wait is unchanged.

The second rule is undone again, since on full cores it benched workers all over the cluster ([10700](10700-full-cores-crowd-the-ranks-onto-few-workers.md)). So its case stays open too. We have not rerun this story since.

## Test

Three tests in `test_pulses.py` have a worker fall behind in a repair: as it returns, as it joins, and after another worker's crash. `test_a_repair_waits_for_the_busy_worker_that_has_the_only_copies` has the exception.
It replaces a test in which the repair waited for any busy worker, which was this bug.
`test_the_late_workers_of_a_machine_lose_their_work_with_the_first_that_is_silent` is an expected failure.
The wait for the balance has no expected failure. Work costs no time in the simulator, and on real processes a test would have to time speed on a starved core.

## Cost

A newcomer that is silent for about 3 s while the others are calm now loses its work, and is tried again. At full width that befell one of eight new machines, which had 40% of its time stolen.
A single turn of 1.6 s can cost a worker its work if it begins as another crashes ([7531](7531-a-lone-busy-worker-that-keeps-up-loses-its-work.md)).
