# 10402: The generator forbids a stream's end behind a long cut

State: fixed. Harm: test. Found by [the generator](../one-generator.md), with seed 810175.

## How it showed

A stream raised "has ended early", and the story ended with that error.

## Cause

The scheduler and three of the four workers were cut off for 44 s, and no stand-in took over. They went on alone, which the story allows. The stream's reader was on the other side.
[The manual](../../docs/streams.md) says that a reader which is cut off counts as gone after 30 s, and [6835](6835-a-scheduler-that-was-cut-off-ends-a-stream.md) notes this very case. The reader had had every accepted step.
So the product kept its promise, and the story was wrong. An earlier commit passed the seed only because its story differed.

## Fix

The story notes when a cluster has gone on behind a cut for 40 s. A stream that was open then may end with that error, and is judged like any cancelled job. Every other error still fails the seed, and so does this one while the scheduler only waits, as in 6835.

## Test

`test_a_long_cut_ends_a_stream_only_if_it_was_the_reader_that_was_cut_off` in `tests/simulated/jobs/test_holds.py` already holds the product to both sides of the rule.

## What did not work

Counting no reader's silence while a worker is silent too was weighed. If a machine with a reader and a worker then lost power, the stream's other readers would wait for an operator, where the manual promises them an error.
