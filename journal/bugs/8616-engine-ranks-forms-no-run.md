# 8616: `Ranks`, used as the manual says, forms no run

State: fixed. Harm: stops. Found by the tester of clients and connectors, a model.

## How it showed

Two of three processes wrote, with `Ranks=2`. They were refused as only part of their launch.

## Cause

The bridge could not know that no other simulation shared the launch.

## Fix

If a rank's number is its process' own, and `Ranks` is less than the launch's size, the engine states the launch's id. No second simulation can have those numbers.

## Test

`test_the_first_processes_of_a_launch_form_a_run` in `tests/cluster/engine/test_engine_errors.py`.

## Cost

None that was measured.
