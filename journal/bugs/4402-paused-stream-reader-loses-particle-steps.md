# 4402: Paused stream reader loses particle steps

State: open. Harm: lost. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A stream of a particles' histogram loses accepted steps if its reader computes for 35 s: 2 steps are `accepted` and then `failed` with "8,000,000 bytes ... but worker has room for 119,352,320, and holds 32,000,000. Add workers". streams.md says that computing does no harm. reference.md admits it only for an analysis that hangs. The waiting stream is suspended, and tiles for suspended readers are refused (worker/ingest/excess.py:157).

## Fix

None has landed.

## Test

`tests/known/cases/clients/paused_stream_reader_loses_particle_steps.py`, as an expected failure.
