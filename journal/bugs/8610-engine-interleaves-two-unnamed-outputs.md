# 8610: Two IOs with one address are interleaved into one run

State: partly fixed. Harm: wrong. Found by the tester of clients and connectors, a model.

## How it showed

Two files were open side by side, and both put `u`. The analyst got the steps of both as one series, all `ok`.

## Cause

A series was known only by `Address` and `Output`, and plain steps have no iteration that could clash.

## Fix

Without openPMD a run belongs to the output that began it: its `Output`, or else its IO's name. A step of another one, or of a second file while the first is open, is refused with a message, and the first goes on. A later run of another output numbers its steps afresh. See [Which files make one run?](../engine-files.md).

## Test

`test_a_second_output_is_refused_and_spoils_no_step_of_the_first` in `tests/cluster/engine/test_engine_outputs.py`.
`test_two_files_that_one_io_appends_to_in_turns_are_not_one_run` in `tests/cluster/engine/test_engine_outputs.py` shows what is left, and is an expected failure.

## Cost

A code that declares a new IO for each file must now set `Output`. Two files that one IO opens, fills and closes in turns still look like a file for each step.
