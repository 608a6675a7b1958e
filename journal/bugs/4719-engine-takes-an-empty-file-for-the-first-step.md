# 4719: An empty file is taken for the first step

State: fixed. Harm: stops. Found by the tester `physicist`, a model.

## How it showed

A code that creates its output file empty, and then appends each step, dies at its first real step with "'u' was not in the first step". BP5 gets its 3 steps. An engine that is closed with no step and no put counts as a step once variables are defined, and declares no arrays.

## Cause

A file needs no `BeginStep`, and a rank may put nothing into it. So every file counted, to keep the ranks in step.

## Fix

A file without a step or a put is no step if the program begins its steps elsewhere, or if the rank holds fields. The first file waits for the second to show that. Several ranks with `Particles` and no `BeginStep` could disagree, so that is refused.

## Test

`test_an_empty_file_is_no_step` in `tests/cluster/engine/test_engine_steps.py`.

## Cost

In a program without `BeginStep`, a rank that makes no `Put` in the first file joins only with the second. The others wait out `FirstWait`, and the first step is skipped.
