# 4210: A gap is named only once

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

A sum went on from its state after step 4 in a run that began at 100. Only the value of step 100 said so. The later ones, which lacked 95 of 110 steps, differed from a whole sum's in nothing but the number.

## Cause

The gap existed only as a sentence that waited for the next value, and was then erased.

## Fix

A state has a `Coverage` (`protocol/state/coverage.py`), which lists its gaps as numbers. It goes with the watermark, each checkpoint and each saved state (format 5), and a rollback cuts it back. Every value's `reason` is written from it, in one place.

The scheduler adds a gap once it knows the pipeline's true first step. It had kept an estimate if that already showed a gap, which was good enough for a sentence but not for a list. The coordinator extends the gap over the steps in which a scan's lags fill up again.

Reading for this showed one more mistake. A job that left a gap and then took no step passed its origin on as exact, so the next job's lags could reach over the gap. Lags now go on only if the coverage has no gap after the state's last step.

## Test

The first three tests of `tests/cluster/campaign/test_coverage.py`.

## Cost

A `reason` is no longer rare on an `ok` value. The list holds eight gaps, and beyond that the oldest two are named as one range. If a window follows a scan that is fed by a lag, the gap is named up to the first value, though the scan may have taken in the last of those steps. Gaps from before format 5 are not known.

## What did not work

A new field of `Result` was rejected on paper. Recordings, tables, `watch` and the dashboard would each have needed a column, and all of them already carry the `reason`.
