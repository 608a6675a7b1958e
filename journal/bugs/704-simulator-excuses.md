# 704: The simulator excuses too much, and draws too little

State: fixed. Harm: promise. Found in the review of 0.5.0's checks.

## How it showed

The simulator had run tens of thousands of seeds, and had found none of bugs 101 to 109 or 122.

## Cause

- It judged only results. A dropped last copy showed only if the step was still unread by then, and its analyses rarely fell far behind.
- It checked `accepted` only for ranks that send bytes.
- Every fault was undone before the next began, so it never saw a second fault beside a worker that stayed silent.
- All workers had the same memory, SIGTERM came alone, and there was only ever one simulation.
- It excused overfull stores after the loss of two workers.

## Fix

- `tests/simulated/last_copies.py` checks after every event, in every seed, that no worker drops or leaves with the last copy of a piece, a timestamp or a state that is needed.
  It takes what is needed from the scheduler's leases and the coordinators' commits, and never from the worker.
- A rank is checked for its timestamp or its empty copy as well as its pieces.
- Seeds from 1,800,000 (`tests/simulated/maintenance.py`) have several workers on each machine, and unequal memory. They replace workers by SIGTERM amid a fault, leave workers silent for good,
  and bring the next fault as soon as the client's own status function stops saying `recovering`. Then no machine alone may have anything that is needed.
  An analysis usually hangs meanwhile, and the next simulation may be waiting when the run ends.

Overfull stores are now excused only after losses on two machines (see [408](408-machine-loss-overfills.md)).
The maintenance seeds may leave one worker with the backlog of five. They excuse a store only while it holds a step since whose offer more workers have gone than the plan then had cover for.

## Test

`tests/simulated/recovery/test_maintenance.py` puts the old behaviour back, one bug at a time.

| Bug put back | Found by the new seeds |
|---|---|
| [101](101-returned-worker-drops-last-copy.md) | In one of about 180 seeds. The suite tells its story directly. |
| [103](103-next-run-loses-hung-steps.md) | In 4 of the first 30. |
| [104](104-unequal-memory-one-machine.md) | In 4 of the first 24. |
| [108](108-sigterm-without-scheduler.md) | In 2 of the first 28. |

The last three rows are from an earlier draft of the draws. The new checks also found [830](830-drained-worker-unheard.md), a gap in the first fix of 104,
and a last worker that left while the scheduler was still calling a new one back.

`test_a_plan_that_promises_too_much_memory_is_caught` plants a scheduler that overrates the workers' room. Two of 40 seeds show that. The test begins at the first of them, since the 33 before it took 130 s, and timed out on a busy machine.

## Cost

A maintenance seed takes about 4 s.

## What did not work

Three drafts missed 101 in over 500 seeds together. The bug needs a worker to return with pieces that it still takes for its ranks', to get those ranks back, and then to be the only holder.
Ranks that asked for their verdicts at the moment of the pause hid it, since the paused worker read those requests when it woke. So did always keeping two workers.
The seeds now have the ranks ask a few seconds later, and sometimes leave everything to a worker that has been away.

Nor did results alone show 104 in a first short sweep, as it needs the crash of one particular machine. Checking the copies' places after each recovery found it at once.
