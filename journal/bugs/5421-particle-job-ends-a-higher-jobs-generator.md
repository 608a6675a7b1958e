# 5421: Submitting a lower job that reads particles makes a higher job fail every later step

State: fixed. Harm: stops. Found by the tester `steps`, a model.

## How it showed

A job of priority 1 has one `apply` that draws from a seeded generator, as language.md allows. A job of priority 0 reads a field. At step 8 somebody submits a second job of priority 0, which sums particles.
Steps 8 to 23 are all `accepted`, and all `failed` for the higher job: "this function draws from a random generator that was ... copied again when the analysis moved". There was no fault, no change of workers and no redistribution, which are the only causes that language.md and the changelog name.
That breaks G6, and B1 for those steps. It repeated in 2 of 2 runs. The control, in which the new job reads the field, passes.

## Cause

Two fixes meet. Since that of 5341, a new reader of particles takes a new epoch if it makes any job's coming steps provisional (`Admission.needs_epoch`). From reading: the epoch loads every analysis again, also those of higher priorities, which do not depend on the reader.
Since the fix of 4614, a generator's own numbers end when its analysis is loaded again, even on the same worker.

## Fix

An executor keeps a copy that has used a generator's right from one load to the next (`Keeper` in `executor/copies/noise/generators.py`). It does so if the call's partition stays with it, and if it has missed no epoch in which the pipeline resumed.
Steps that were not committed run again in the new epoch, so the generator is first set back to its state before them.

## Test

`test_a_seeds_numbers_go_on_in_a_new_epoch_unless_steps_ran_elsewhere` in `tests/unit/executor/copies/test_generators.py`, and the tester's case.

## Cost

One state of the generator for each open step. The rest of what the function remembers is kept too, and is not set back.

## What did not work

Keeping the right only if no step ran twice was rejected on paper. A busy job has open steps at nearly every new epoch.
