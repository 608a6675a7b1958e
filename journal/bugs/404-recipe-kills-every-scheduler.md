# 404: One recipe kills every scheduler

State: fixed. Harm: stops. Found by the review tester.

## How it showed

A recipe with `reduce_chunks(..., nbytes=1e3)`, or with probes whose coordinate had `units=1`, ended the scheduler, and then each one that replaced it.

## Cause

msgspec checks types when it decodes, and not when it encodes, so the compiler wrote a float and an integer where an integer and text belong.
A dict's job went through `validation.open_job`. A recipe's was first decoded by `_restore_sources`, outside any check. The worker that had compiled it offered it again to every new scheduler.

## Fix

A recipe's job passes `open_job` before anything reads it, and is refused for the run if it fails. Both triggers are ordinary input, and now work: `nbytes` is made an integer, and a unit is made text, on the rank's side too.

## Test

`tests/unit/scheduler/test_documents.py` changes one field of a compiled job of six analyses to a value of another type or an extreme one. It sends that as a dict and as a recipe, installs the outcome on three stores, and decodes every message that they send.
Without the fix the recipe's half fails. Both variants of the case pass.

## Cost

A recipe's job is decoded twice, as it was before.

## What did not work

We looked for more such input by trying all 22 strange values in each of the 727 fields. Of those documents 3,032 could be decoded, and none raised in the scheduler or a store, so no catch-all was put around the planning.
That search installs the job and starts it, but puts no steps. It does not cover a saved history that was edited by hand.
