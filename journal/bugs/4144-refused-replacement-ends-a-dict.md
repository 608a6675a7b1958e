# 4144: Refused replacement ends a dict

State: open. Harm: promise. Found by the tester `record`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. A recipe with a typo is to replace an alert that was submitted as a dict, and the ranks redistribute while it compiles. `submit` raises `JobRefused`, after which the old job should go on, but the alert has ended for good (steps 20 to 29 are watched by nothing), with the untrue reason that it "cannot be compiled again". A dict counts as replaced as soon as a recipe of its name is proposed (scheduler/jobs/dicts.py:20).

## Fix

None has landed.

## Test

`tests/known/cases/record/refused_replacement_ends_a_dict.py`, as an expected failure.
