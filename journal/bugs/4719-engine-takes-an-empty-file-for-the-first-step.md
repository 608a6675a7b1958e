# 4719: Engine takes an empty file for the first step

State: open. Harm: stops. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A code that creates its output file empty, and then appends each step, dies at its first real step with "'u' was not in the first step". BP5 gets its 3 steps. An engine that is closed with no step and no put counts as a step once variables are defined, and declares no arrays (native/source/adios2_engine.cpp:129).

## Fix

None has landed.

## Test

`tests/known/cases/physicist/engine_takes_an_empty_file_for_the_first_step.py`, as an expected failure.
