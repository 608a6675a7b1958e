# 214: `apply` in a loop uses the last threshold

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

A loop made one analysis for each threshold, and all used the last. It took an instance of the script's own class, or a function
with a dead branch that named an undefined global.

## Cause

A function is copied when the call is written, but two kinds were shared in place of being copied. A class was, because loading a
copy overwrites the original. A function with an undefined name was, so that a helper could be defined after the call.

## Fix

`graph/rules/freezing.py` copies the defined variables of such a function, and looks up only the undefined ones later. A script's
classes are pickled at the call too. If they have changed when the job is sent, the workers get new classes made from that pickle.
Otherwise they get the analyst's own, so a result is still an instance of it.

Dask loads a function's pickle to name its task, which replaced the class' methods with copies that kept the first threshold for
good. While Tailrace traces, it no longer does.

## Test

`tests/unit/graph/test_freezing.py`.

## Cost

A callable that refers to a script's class is pickled three times at the call.

## What did not work

Always copying classes was rejected on paper, since a published dataclass would no longer equal the analyst's own. The first fix
passed for `apply` and failed for `map_blocks`, which is how Dask's part was found.

Loading a program or a result did the same to a class: see [812](812-loading-rewinds-the-analysts-class.md).
