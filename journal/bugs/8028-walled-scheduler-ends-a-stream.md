# 8028: A scheduler behind a wall with some workers may end a healthy stream

State: open. Harm: stops. Found by the reader of the journal, a model.

## How it showed

It never has. The cost of [6835](6835-a-scheduler-that-was-cut-off-ends-a-stream.md) names it, from reading.

## Cause

`Holds` counts a reader's silence while an epoch runs. A scheduler that goes on with its own machine's workers cannot tell its own cut from the reader's.

## Fix

None was tried.

## Test

None. Sixteen simulated stories walled off the scheduler and one machine for over twice the hold, with two to four workers, with and without stand-ins and the ranks. None ended the stream. In two of them, with stand-ins and the ranks behind the wall, the one step that was put afterwards did not reach the reader. That step was put without waiting for an analysis, and was not traced.
