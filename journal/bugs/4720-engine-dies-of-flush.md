# 4720: A code that calls `Flush` dies

State: fixed. Harm: stops. Found by the tester `physicist`, a model.

## How it showed

A code that calls `Flush` after each step dies at the first, with "Engine Plugin does not support Flush". `BetweenStepPairs` is always false too, so a code that ends its steps by it dies with "blocks overlap". ADIOS2 does not pass these to a plugin, and the manual's list omits them.

## Cause

ADIOS2's `PluginEngine` forwards a fixed list of calls. `PluginEngineInterface.h` of 2.13 has no `Flush`, `PerformDataWrite` or `BetweenStepPairs`, and gives the plugin no handle on the engine.
The symbols of `libadios2_core.so` show that `PluginEngine` overrides none of them, so `Flush` is that of `core::Engine`, which only throws.
In the machine code of 2.12.1 and 2.13, `BetweenStepPairs` returns a member of `core::Engine`, and `PluginEngine::EndStep` is a bare jump to the plugin. The `.cpp` files of those versions were not at hand.

## Fix

None is possible through the plugin's interface. But `PluginEngine`'s table of virtual functions is an exported symbol, and so are the functions in it.
When it makes its first engine, the plugin finds three entries by the addresses that they hold, and replaces them (`native/source/adios2_missing_calls.h`).
`Flush` then does nothing. `BeginStep` and `EndStep` also set the member that `BetweenStepPairs` returns. Its place is measured, by calling that function on a blank object with one byte set.
So no offset is guessed. If a symbol is missing, the table cannot be written, or ADIOS2 is later than 2.13, nothing is changed.

## Test

`test_a_program_may_flush_or_ask_whether_a_step_is_open` in `tests/cluster/engine/test_engine_steps.py`. It was also run once on PyPI's ADIOS2 2.12.

## Cost

A page or two of ADIOS2's read-only data stay writable. Any other plugin engine in the process gets both calls too.

## What did not work

The first fixer held that no fix was possible, and rejected a change of that table since a guessed offset could corrupt the simulation.
The tester `connectors` disagreed, and showed that a preloaded library can define `core::Engine::Flush`. That was not taken up, since a job script without `LD_PRELOAD` would still die.
