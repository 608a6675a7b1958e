# 6835: A scheduler that was cut off takes a stream's reader for gone

State: fixed. Harm: promise. Found by [the generator](../one-generator.md), with seed 93042 and `--on legs replacements`.

## How it showed

The scheduler's machine was walled off for 71 s, and no stand-in could take over. A stream's reader spoke to a worker twice a second all that time.
As soon as the wall fell, the scheduler cancelled the stream, and the reader got "has ended early".

## Cause

`Holds` measured a reader's silence by the scheduler's ticks. Those go on while it waits for workers to install an epoch, when no worker can report that it hears the reader.
The first sweep afterwards found more than 30 s of silence.

## Fix

`Holds` counts only the ticks in which it sweeps, which are those in which an epoch runs.

## Test

`test_a_long_cut_ends_a_stream_only_if_it_was_the_reader_that_was_cut_off` in `tests/simulated/jobs/test_holds.py`.

## Cost

The stream or peek of a client that has died lasts longer, by the time that failovers and installs take meanwhile.
A scheduler that goes on with its own machine's workers behind a wall still cannot tell that from a reader that is cut off.

## What did not work

Starting the count again at each epoch was not built: with legs of under 30 s, a dead reader would never have counted as gone.
