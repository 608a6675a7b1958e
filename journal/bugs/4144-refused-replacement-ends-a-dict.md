# 4144: Refused replacement ends a dict

State: fixed. Harm: promise. Found by the tester `record`, a model.

## How it showed

A recipe with a typo was to replace an alert that had been submitted as a dict, and the ranks redistributed while it compiled. After the refusal the alert had ended for good, with the untrue reason that it "cannot be compiled again".

## Cause

A dict counted as replaced as soon as a recipe of its name was proposed.

## Fix

Rule 2 of [one record for each job](../one-record-for-each-job.md): a dict whose replacement has not started may return.

## Test

`test_a_dict_goes_on_if_its_replacement_is_refused_after_a_redistribution` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
