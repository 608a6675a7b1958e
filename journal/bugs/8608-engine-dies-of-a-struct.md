# 8608: A struct variable kills the simulation

State: fixed. Harm: stops. Found by the tester of clients and connectors, a model.

## How it showed

A program that put an array of structs ended well with BP5, and died of SIGABRT with the engine.

## Cause

ADIOS2's class for plugins leaves both puts of a struct to a base class that throws.

## Fix

The engine replaces both. A struct opens a step, and is passed over as text is. The other functions of ADIOS2 2.13's base class that throw are passed to the plugin, or serve readers, but for `DebugGetDataBufferSize`, which is for ADIOS2's own tests.

## Test

`test_a_struct_is_passed_over` in `tests/cluster/engine/test_engine_errors.py`.

## Cost

None that was measured.
