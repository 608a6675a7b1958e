# How can the ADIOS2 engine never cost a run?

## The problem

A tester's WarpX died at its first output when the deck had a refined level or a second live diagnostic, and its `steer("stop")` was accepted and did nothing.
A monitor that kills a queued job is worse than none.

## An array that cannot be served

No rank can see a gap, and the ranks have no communicator. Only the scheduler sees all declarations.

| Option | Verdict |
|---|---|
| Leave the array out of the run | Used only where there is no shape to declare. A recipe that names the array is refused whole, so its other analyses are lost too. |
| Mark the fault on each step's pieces, and let the executors raise | Not built. It would add a case to every path of a piece, for something that happens once in a run. |
| Send zeros, and have the coordinator fail the result, as it does for a wrong shift | Not built. Only rank 0's timestamp could say so, and a fault on another rank would give a wrong `ok`. |
| Keep the array's layout with a `fault`, and compile its analyses into failing ones (chosen) | A later leg already had that stand-in. The scheduler refuses any read of such a layout, so nothing of it is ever sent. |

A fault that comes later begins a new leg, which is the only way in which a declaration changes. If only some ranks see it, the cluster finds that they alone have redistributed, and the live output ends with the array's fault as its reason.
A rank keeps a fault for the rest of the run. Serving the array again would be easy, but one that is put on every other step would then stall each step for a leg.

Only rank 0 is told the run's faults, and only to print them. If it acted on them, it would redistribute at other steps than the ranks that do not know.

Whether to drop an error is decided in Python, and not in the plugin, since an interrupt must still reach a program in Python. The plugin drops only the failure to start Python.

## Several outputs

| Option | Verdict |
|---|---|
| One run, with each output's arrays under a prefix | Not built. The first step must declare all arrays, and the engine cannot know that a second diagnostic will follow, nor when a step that both write is over. |
| Each output is a member of a pool (chosen) | It needs only a name. No analysis can combine two outputs, and each has its own small cluster. |

## Stopping

The bridge's background thread sends the signal, so the code stops without waiting for its next output. On WarpX an alert at iteration 30 gave a checkpoint at 33.
Most signals kill a program that has no handler, so the engine looks that up in `/proc`, at the first output and again before it sends.

## RedistributeInterval

The manual told WarpX's users to set it to their load balancing's interval. The tester's run on several ranks had passed five rebalances without it.
WarpX's `FullDiagnostics::InitializeBufferData` gives an output a distribution of its own, which fits that. So the advice is gone.
On one rank and a busy machine, 100 iterations took 3.2, 2.4 and 2.8 s without it, and 5.3, 4.4 and 5.5 s with five legs. conda-forge's WarpX has no MPI, so no rebalance was run here.

`python -m benchmarks.engine.warpx_safety` repeats all of this on that WarpX 26.10. Faults on several ranks are tested with ADIOS2's own Python package only.
