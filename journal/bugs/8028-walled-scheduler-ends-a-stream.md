# 8028: A scheduler behind a wall with some workers may end a healthy stream

State: fixed. Harm: stops. Found by the reader of the journal, a model.

## How it showed

The cost of [6835](6835-a-scheduler-that-was-cut-off-ends-a-stream.md) named it, from reading, and sixteen stories failed to show it. [The generator](../one-generator.md) then did, with seed 810175.
The scheduler and three of four workers were cut off for 44 s, and no stand-in took over. They went on alone, and cancelled a stream whose reader was on the other side with the ranks.

## Cause

`Holds` counted a reader's silence whenever an epoch ran.

## Fix

While workers are silent, a reader's silence counts only once all ranks of a run have been heard without them. Until then this side may be the one that is cut off.

## Test

`test_a_side_that_hears_no_rank_takes_no_reader_among_its_silent_workers_for_gone` in `tests/simulated/jobs/test_holds.py`. The seed passes with this fix alone.

## Cost

If a reader and a worker fall silent together while no simulation runs, the stream stays until the next run has gone on for 30 s, that worker is given up, or the job is cancelled. The same holds for a peek, with 5 s.
A reader that is cut off from the simulation too, or from all workers, still counts as gone after 30 s, as the manual says.

## Wrong guesses

The seed was first taken for a mistake of the story, since the manual lets a reader that is cut off count as gone. The generator got an excuse for it, until the tester who checked that change pointed to this entry.
Counting no silence at all while a worker is silent had been rejected then: after a machine's loss of power, a stream's other readers would wait for an operator. Asking whether ranks are heard avoids that.
