# 1881: On Python 3.15, a recipe beside an annotated class cannot be opened

State: fixed. Harm: stops. Found by the run of the main paths on the newest Python.

## How it showed

Three tests failed with "type object 'object' has no attribute '__weakref__'" as a recipe was unpickled.

## Cause

The search for a helper's settings had begun to look into closures. From Python 3.14 on, a class' annotations are a function whose closure has the class' dictionary. That went along as a setting, with descriptors that 3.15 cannot unpickle.

## Fix

That cell is no variable. The class' attributes are variables of their own already.

## Test

`test_what_a_call_does_not_copy_counts_as_it_is_in_the_end` in `tests/unit/campaign/test_identity.py`, which `.ci/run` also runs on the newest Python.

## Cost

None that was measured.

## What did not work

The first change passed over that cell only where a module's variables are listed, and the tests still failed.
