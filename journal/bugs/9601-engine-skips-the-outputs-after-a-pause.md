# 9601: The engine skips the outputs after a pause, although the analysis is idle

State: fixed. Harm: lost. Found by the tester of the fixes to the answers and the engine, a model.

## How it showed

A program wrote an output every 0.3 s, with the default waits, for an analysis that took a maximum. No release had this bug: it came with the fix of [8607](8607-engine-stalls-for-a-slow-analysis.md).

| The program | Outputs analysed in 0.8.0 | With that fix |
|---|---|---|
| `Interval` 10, with outputs at 0, 10, 20, and then every 50 up to 250 | All 8 | The first 3 |
| An array that no job reads goes missing | All 8 | 6 |
| Two ranks without `BeginStep` create each file, and then append its step | All 6 | The first |

## Cause

Each of those begins a leg, and no leg is ready at once. With `StepWait` of 0 its first step was always skipped. If every output begins a leg, none is ever analysed again.

## Fix

Before it begins such a leg, a rank asks whether its next step is admitted, all earlier ones are analysed, and no recipe is still preparing. Then there is no backlog, and the step has `FirstWait`, as in 0.8.0. Otherwise it has `StepWait`, which keeps 8607 fixed.
The cluster holds schedules back until a rank asks, so the rank gives the answer up to `PutTimeout`. After a skipped step it waits for no answer, so a run without jobs loses no time. All three programs now get every output.

## Test

`test_an_analysis_that_keeps_up_gets_the_output_after_each_pause` in `tests/cluster/engine/test_engine_waits.py`. `test_so_it_does_at_a_later_pause_while_only_a_higher_priority_has_caught_up` there guards 8607.

## Cost

A pause holds the program while the leg forms, as in 0.8.0. If an analysis is behind, it holds it for `PutTimeout`, which is 0.2 s by default, and the step is skipped.

## What did not work

My first version gave the answer one tick, of 0.1 s. In one run on a busy machine, a new job had not finished its first steps by then, and no setting could have helped it.
My second did not ask whether a recipe was preparing. A quick job of a higher priority had gone on alone, while a slow one was still busy with the leg before. The next pause then held the program for 20 s.
