# Judging what a value covers

This driver has been replaced by [the generator](one-generator.md).

The seeded campaigns of `tests/simulated/campaign.py` compare sums. To know which sum to expect after an edit, they read the product's own `reason`. They keep one cluster and one time step, and never return to a run that they have left.
So they found none of the bugs from 4201 to 4223.

`tests/simulated/coverage.py` has a judge with a truth of its own. Each state is a list of the random weights of its steps, so a value shows exactly which steps of which runs it has. The judge keeps what a simulation would: a disk of checkpoints, each with the steps that led to it.

| Every value must | Or else |
|---|---|
| have only steps of its own past, each once | "it has another run's step" |
| name each step that it lacks, unless that step's own result says that it was not used | "it hides a gap" |
| name no step that it has | "it names a false gap" |
| have all that the value before a saved checkpoint had | "it has lost steps" |

A seed plays seven runs. They roll back, return from trials, change their time step, and restart from checkpoints that were never marked. There are strides, a lag, a slice that is widened by a replacement that loads slowly, faults, and clusters that are lost with unsaved states.

## What it found

Seed 52 followed a closed trial, because the production run's last states had not been saved. That was a hole in the first fix of [4218](bugs/4218-a-trial-displaces-production.md).

## What it leaves out

Its disk drops three kinds of checkpoint, since the same calls can come from a simulation that means the other run. The second and third were found by seeds. In each case the restart follows the later run, and may so have steps that are not its own. In those seeds its values named a gap.

- Those of a run that was rolled back by one that was then killed, or whose end was not saved.
- Those that a run wrote after its last save, once another run has come between.
- Those of a side branch that lie before the step at which the simulation has returned to the main one.
