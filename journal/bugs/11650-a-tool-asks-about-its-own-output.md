# 11650: A step that tidies its own outputs with a shell tool loses its state at a restart

State: fixed. Harm: promise. Found by the last tester of this release, a model. The bug was never released.

## How it showed

A step ran `mv` or `ln -sf` onto an output that was absent at the restart, or `rm -f` on over 1,200 names in all. Its state started afresh, and said so. It showed in 2 of 2 runs.

## Cause

The fix of 11402 noted `fstatat` and `statx` in started programs too. Those tools ask in that way about their targets, and a rename or a link is not noted as a write.

## Fix

A started program does not note these calls, as in 0.8.0.

## Test

`test_a_started_tool_that_tidies_its_outputs_reads_none_of_them` in `tests/unit/executor/test_reads.py`. The tester's script passes.

## Cost

A file that such a program only asks about in this way is unobserved again, which belongs to 11402.
