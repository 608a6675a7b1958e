# 5149: A refused put just before `redistribute` raises on every rank

State: open. Harm: stops. Found by the tester `connectors`, a model.

## How it showed

Rank 1's put of step 1 is refused, and it goes on with the next time, as api.md allows. All ranks redistribute before step 2. `wait_for_analysis` then raises on both: "the ranks disagree on the step before which they call redistribute". No later step has a result. 4706 leaves this. It showed in every run, and the control passes.

## Cause

The refused step is given up only in the next `put`, so `redistribute` still sees the old position.

## Fix

None has landed.

## Test

`tests/known/cases/clients/refused_put_before_redistribute_stops_all_ranks.py`, as an expected failure.
