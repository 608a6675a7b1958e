# 8610: Two IOs with one address are interleaved into one run

State: partly fixed. Harm: wrong. Found by the tester of clients and connectors, a model.

## How it showed

Two files were open side by side, and both put `u`. The analyst got the steps of both as one series, all `ok`.

## Cause

A series was known only by `Address` and `Output`, and plain steps have no iteration that could clash.

## Fix

Without openPMD a run belongs to the output that began it: its `Output`, or else its IO's name. A step of another one, or of a second file while the first is open, is refused with a message, and the first goes on. A later run of another output numbers its steps afresh. See [Which files make one run?](../engine-files.md).

Two files that one IO appends to in turns show themselves at the third opening, which goes back to a file that the IO has left. That aborts the analysis and says why, unless `Output` states that the files are one output (`native/engine/files.py`). The last 64 files are remembered.

## What stays open

The steps of the second file's first opening have been published by then. And two series such as `a0`, `b0`, `a1`, `b1` never go back to a file.
No rule can refuse those. They make the very calls of a code with a file for each step, which 0.8.0's manual allows under any names. Telling series apart by the digits in their names would be a guess, and would refuse `initial`, `step1`, `final`.

## Test

`test_a_second_output_is_refused_and_spoils_no_step_of_the_first` and `test_an_append_to_a_file_that_was_left_needs_a_stated_output` in `tests/cluster/engine/test_engine_outputs.py`.
`test_two_files_that_one_io_appends_to_in_turns_are_not_one_run` there shows what is left, and is an expected failure.

## Cost

A code that declares a new IO for each file must now set `Output`. So must one that appends to several files of one output in turns.
