# 6660: A member's results carry the parameters of another launch

State: fixed. Harm: wrong. Found by the scans tester.

## How it showed

A member ran four times, with the drives 0, 1, 2 and 3. The pool named the drives 0, 0, 2 and 2. Its folder also kept a file for each launch.

## Cause

Rank 0 named the file with its parameters after its bridge's id, and the pool looked for it under the run's id, which is another. So no launch ever counted, and the pool took whichever file the folder listed first. Every test had given a member the same parameters each time.
Besides, rank 0 wrote the file only when it asked for a place. A restart that joined a standing cluster at once wrote none.

## Fix

The pool takes the bridge's id from the run's document, and rank 0 writes the file before it dials. `test_a_member_has_the_parameters_of_its_latest_run_and_not_those_of_another_launch` covers it.
