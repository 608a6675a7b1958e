# 5110: Copying a recording's dataset crashes Python on NumPy 2.1

State: fixed. Harm: stops. Found by the lead, a model, in CI's run on the lowest versions.

## How it showed

The example of `docs/campaigns.md` died of SIGSEGV in `copy.deepcopy`, in 4 of 4 runs.

## Cause

Since recordings have checksums, `open_results` holds a store's labels in memory as `StringDType`, and xarray deep-copies them. That copy crashes in NumPy itself: we saw it with 2.1.0 and 2.2.4 alone, and not with 2.2.5.

## Fix

Tailrace needs NumPy 2.2.5.

## Test

`test_every_example_runs`, in the last stage of `.ci/run`.

## Cost

An older NumPy is upgraded on installation.

## What else was tried or weighed

Labels of Python objects would have avoided it, but a recorded text value would still have crashed once it was loaded.
