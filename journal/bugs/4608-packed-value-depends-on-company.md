# 4608: A packed value depends on another analysis of the job

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

A heat flux of 13225.4 became `ok` 0.0 beside an analysis of the packed density.

## Cause

The two shared a transform, and so a pipeline. Its reads were joined, and packed with the density's scales.

## Fix

An analysis that reads packed values shares no pipeline.

## Test

`test_analyses_that_read_packed_values_share_no_pipeline_and_so_no_scales` in `tests/unit/graph/test_sharing.py`.

## Cost

Such analyses each compute a transform that they have in common. That was not timed.
