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

### Across a restart

The step lies either in the old run or in the new one, and each rank 0 tells what it knows.

- **In the new run.** A timestamp carries the step *and the time* since which the clock has risen (`Rise`). A run's first finite time begins a rise too. If that is behind the state's last time, a new average begins.
- **In the old run.** Rank 0's end marker carries its last rise, and the root notes the last reversal in the run's `Clock`. A state that a restart would take up after that step gets it in `Coverage.went_back`, which was saved already. So no format has changed.
  At first only a reversal before the state's own `step` was noted. The test with a save then failed 2 times in 10: a save right after the close can find the watermark still before the unused steps.

### In a derivative

A step fails if the clock has fallen behind the start of its interval since that start. Any reversal would have been simpler, as for an average. But a solver that rejects a step and tries a shorter one goes back all the time, and its slopes are right ([874](874-derivative-after-a-stray-time.md) feared that too).
The task that gives a derivative the time before its interval now gives this time too, so no state has a new slot.

## What stays open

- **A run that is killed** may never have told of a reversal after its last used step. Nor is a checkpoint marked if the time goes back again before it is saved, since the `Clock` keeps only the last reversal.
- **A derivative across a restart** does not see a reversal in the old run's last unused steps. Its lags could warm up again there, but so would all other lags of the analysis, which the manual says go on. Nothing in a saved state tells a derivative's lag from another.
- **A derivative** sees only the last reversal before each step. And a rise is not carried, so one that falls on a `warmup` can be missed by a higher order.
- **One mistaken time** still resets an average, since it makes the same calls as a new clock.

No fix is possible for the killed run or the mistaken time. In the first, only the dead rank ever knew the time.
The two cases of a derivative have a fix left to try. A timestamp could carry the lowest time since each earlier reversal, and a saved state could mark a derivative's lags. Neither has been built.

## Test

- `tests/cluster/campaign/test_between_runs.py`: the former expected failure, and a reversal just before a redistribution. It has the three places at a restart too, with and without a save. The derivative after a reversal at the old run's end is an expected failure there.
- `test_a_derivative_takes_no_slope_across_a_new_clock_that_begins_in_an_unused_step` in `tests/unit/graph/test_rates.py`.
- `tests/cluster/bridge/test_rest.py`: `test_puts_in_c_keep_track_of_where_the_time_went_back`.
- `tests/simulated/jobs/test_clocks.py`: an average of every second step, amid faults.
- `tests/unit/graph/test_graph_history.py` for `evaluate`, and `tests/unit/bridge/test_reversals.py`.

## Cost

A put on rank 0 makes one more comparison. One whose time goes back takes the path in Python, as does the next, so a simulation whose time always falls loses the shortcut on rank 0. We did not time either.
A timestamp has one more field, of about 14 bytes. Rank 0's first two puts with a time take the path in Python. A derivative whose times are carried has one more small task in each step. There is no new message, and the scheduler sees timestamps only in the workers' reports at a seal and in a draining job.
A mistaken time in a skipped step now resets an average, as it always did in a used one.
