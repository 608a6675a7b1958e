# 4716: Polled stream never gives a step

State: open. Harm: stops. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A stream of 96 MB steps that is polled with `asyncio.wait_for(anext(stream), 1/60)` gives no step in 30 s, although three are ready. Each cancellation throws the partial download away (client/captures/stream.py:230). An uncancelled read still gets them.

## Fix

None has landed.

## Test

`tests/known/cases/clients/polled_stream_never_gives_a_step.py`, as an expected failure.
