# 5073: After the upgrade a state mixes a function's fallback with the module that it now finds

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

A function tries `import_module("model")`, which lies beside the recipe, and falls back on `ImportError`. 0.6.0 did not send that module, so steps 0 to 9 took the fallback. The newest code copies it, and the state still goes on: 1045 since step 0 with no `reason`, where the two meanings give 55 and 5500 (G7, K7). No file was changed. It showed in both of two setups, and also with `find_spec`. The control, whose workers could always import the module, passes. Mind this when fixing 5067: a state of `b4ebbfcf` that took the fallback must go on starting afresh.

## Cause

The digest of 0.6.0 leaves out a module that is only looked up, and format 3 does not say which imports failed. So the state matched, although sending the module had changed what the function does.

## Fix

An earlier release's digest counts only if its steps could import each module that they look up (`could_import` in `campaign/identity/earlier_releases.py`). That is so if the module lies on the workers' own path or was sent along, or, for format 4, lay beside a module that the analysis copied. Otherwise the state starts afresh, and `adopt` is offered.

The workers' path is taken to be what it was before the upgrade. A name in a global or enclosing variable counts as a literal one does. One that the function works out as it runs is not covered, since no digest knows it.

## Test

`test_after_an_upgrade_and_a_failed_job_just_those_states_go_on_that_mean_the_same` in `tests/cluster/campaign/test_recognition.py` resumes samples that 0.6.0 and `b4ebbfcf` wrote. The analyses `beside` and `named_by_variable` are this bug.

## Cost

None.

## What did not work

At first the folders of all of the recipe's modules counted. A sample that I wrote by mistake without the workers' path then gave a mean of 1/6 for a value that was 0 or 1. Each analysis has its own executors, so only its own modules had added folders.
