# 4219: Resubmit keeps old parameters

State: open. Harm: wrong. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

On a standing cluster, the same `submit --keep` after a recorder that ended well silently goes on with the old job although a file that the recipe reads at its top has changed. The factor went from 1 to 1000, and step 10 is recorded as 10, `ok`, with no word. A mere comment in the recipe gets a refusal. Only the text's digest is compared, not the inputs that were just observed (cli/submit.py:238). 0.6.0 has it too.

## Fix

None has landed.

## Test

`tests/known/cases/operator/resubmit_keeps_old_parameters.py`, as an expected failure.
