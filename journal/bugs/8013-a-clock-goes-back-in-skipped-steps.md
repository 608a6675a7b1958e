# 8013: A clock that goes back only in steps that an average is not given

State: partly fixed. Harm: wrong. Found by the reader of the journal, a model.

## How it showed

With the times 3, 4, 5, 0 and 10, an average of every second step weighs the last value from 5 to 10, and says nothing. And one mistaken time resets an average.

## Cause

A step that is skipped, or that no analysis asks for, sends no time. So the cluster got the very same messages as from a clock that ran 3, 4, 5, 7 and 10, and no rule there could tell them apart.
One mistaken time and a new clock make the same calls too: see [new-clocks.md](../new-clocks.md).

## Fix

Rank 0 compares each finite time that a put is given with the one before. Each timestamp carries the last step, up to its own, at which the time went back.
`clocks.reversal` begins a new average if that step lies after the state's last. The coordinator, the task drivers and `evaluate` all ask it, and `reason` names that step.

- A timestamp may be made after later puts, so the rank keeps the reversals of its unfinished steps (`bridge/reversals.py`).
- The shortcut in C keeps the latest time, and leaves a put that goes back to Python. Frames that were prepared before a reversal are not launched after it.
- A put without a `time` does not count. Otherwise a simulation that gives a time only with its arrays would reset its averages at every output.

## What stays open

- **A restart.** The new rank 0 does not know the old one's times, and the old one sends nothing after its last used step. So a clock is still not seen if it goes back between the state's last step and the restart's first put, and is past the state's time by the next used step.
  Sending the restart's first time would find some of these. An exact rule needs the time and the last reversal as of each checkpoint, even a skipped one, saved with the run. That is a new format, and a killed run may never have sent them.
- **One mistaken time** still resets an average, since it makes the same calls as a new clock.
- `derivative` still compares only the times of the steps that it is given.

## Test

- `tests/cluster/campaign/test_between_runs.py`: the former expected failure, and a reversal just before a redistribution. The restart is an expected failure there.
- `tests/cluster/bridge/test_rest.py`: `test_puts_in_c_keep_track_of_where_the_time_went_back`.
- `tests/simulated/jobs/test_clocks.py`: an average of every second step, amid faults.
- `tests/unit/graph/test_graph_history.py` for `evaluate`, and `tests/unit/bridge/test_reversals.py`.

## Cost

A put on rank 0 makes one more comparison. One whose time goes back takes the path in Python, as does the next, so a simulation whose time always falls loses the shortcut on rank 0. We did not time either.
A timestamp has one more field, which is one byte until the time goes back. There is no new message, and the scheduler sees timestamps only in the workers' reports at a seal and in a draining job.
A mistaken time in a skipped step now resets an average, as it always did in a used one.
