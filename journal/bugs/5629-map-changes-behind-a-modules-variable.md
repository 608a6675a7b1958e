# 5629: A dict's map still changes its meaning at a redistribution, through a module's or a class's variable

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

A function for `map` calls `parameters.load(path)`, and its blocks use `parameters.gain`. The file is edited, and the simulation redistributes. The total was 5,624 for 80, as `ok`, in one state. The manual says that such an analysis is `failed` and keeps its state (X4, G7), as it does with a local variable. An attribute of a class does the same. This is what remains of 4116.
It showed on every try, of two or more, and the control passes. b4ebbfcf fails too.

## Cause

`_TaskDigests.parts` counts a module or a class by its name alone (campaign/identity/meanings.py).

## Fix

A meaning now also has those variables of the analyst's modules and classes that its tasks reach, and that the call itself has set or changed. The call's copy vouches for all others.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_a_value_that_a_map_loads_into_a_module_or_a_class_is_kept` in `tests/unit/campaign/test_transcripts.py`.

Up to 0.7.0: `test_a_value_that_a_map_loads_into_a_module_or_a_class_counts` in `tests/unit/campaign/test_transcripts.py`.

## Cost

Each `map` and `scan` digests those variables before and after its call. From reading, one that notes its running time in a class or in another module, where its tasks do too, now fails in later legs.

## What did not work

We decided against counting all such variables. A copy lacks those that cannot be copied, so its digest would differ from the client's, as in 5621.
