# 7461: A starved machine is excused during the repair that its own return begins

State: open. Harm: stops. Found by the tester of links, a model. It came with the excuses, after 0.7.0, and is what is left of [7160](7160-one-late-worker-holds-up-calm-ones.md).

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

## What might work

Judging during every repair would let one loss hasten the next, as [the design](../excuses.md#a-worker-that-is-late-alone) says. Judging only the workers that the repair takes in was not tried.

## Test

`test_pulses.py::test_calm_workers_go_on_without_a_machine_that_is_late_once_it_has_returned` is an expected failure if the turn begins at once.
