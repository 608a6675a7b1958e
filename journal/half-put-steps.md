# A step that only some ranks put

## Problem

A rank dies between two puts, and the others put one more step. An analysis that reads the dead rank cannot have a value, and reports `lost`.
The question is an analysis that reads only ranks which did put it. The independent check found that we publish it as `ok`, with the right
value, though the promise *Saved* ends with "a step that the simulation itself never finishes is reported `lost`".

## Options

| Option | What it takes |
|---|---|
| **A step is finished, for an analysis, when all of its contracted input is put** | Nothing. Analyses commit independently. |
| It is finished when the tally says that every rank has put it | Each result waits for the slowest rank and for a trip through the scheduler, so none comes while the scheduler is down. A rank with nothing to send is told `accepted` at once. If it dies before its report is out, a step that was accepted everywhere is `lost`. |
| It is finished when every rank's marker is on a worker | A message and a wait on each step for every rank that no job reads. An alert on the edge waits for a paused rank in the core. |

Only the first was built, so there are no figures. The second breaks the main clause of the same promise. The third keeps both clauses, and
withholds the one alert that a physicist most wants: that of the step in which the run blew up.

## Choice

The first. *Whole* asks for all of a step's contracted input, and no more. We read the sentence about `lost` as the exception that frees
*Saved* where a value is impossible. A checker who had not written the code came to the same reading. It is a reading all the same, and
[the guarantees](../docs/guarantees.md) state it.
