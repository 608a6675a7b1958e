# 4720: A code that calls `Flush` dies

State: open. Harm: stops. Found by the tester `physicist`, a model.

## How it showed

A code that calls `Flush` after each step dies at the first, with "Engine Plugin does not support Flush". `BetweenStepPairs` is always false too, so a code that ends its steps by it dies with "blocks overlap". ADIOS2 does not pass these to a plugin, and the manual's list omits them.

## Cause

ADIOS2's `PluginEngine` forwards a fixed list of calls. `PluginEngineInterface.h` of 2.13 has no `Flush`, `PerformDataWrite` or `BetweenStepPairs`, and gives the plugin no handle on the engine.
The symbols of `libadios2_core.so` show that `PluginEngine` overrides none of them, so `Flush` is that of `core::Engine`, which only throws.
In the machine code of 2.12.1 and 2.13, `BetweenStepPairs` returns a member of `core::Engine`, and `PluginEngine::EndStep` is a bare jump to the plugin. The `.cpp` files of those versions were not at hand.

## Fix

None is possible through the interface. The manual lists both calls. ADIOS2 would have to forward them.

## Test

The case passes, but only because the manual now names `Flush`.

`test_a_program_may_flush_or_ask_whether_a_step_is_open` in `tests/cluster/engine/test_engine_steps.py` is expected to fail, once for each call, with the two messages above. Both programs pass without the call.

## What did not work

The plugin could overwrite the table of virtual functions in ADIOS2's read-only memory, and write that member at a guessed offset. That was not tried. It would change every plugin engine of the process, and a wrong guess would corrupt the simulation.

## A second opinion

The tester `connectors` does not agree that no fix is possible. With a preloaded library that defines `core::Engine::Flush`, a flushing program gave all its results. `BetweenStepPairs` was not tried.
