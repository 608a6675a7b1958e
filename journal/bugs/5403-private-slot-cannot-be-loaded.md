# 5403: No worker can load a class that has a private name in `__slots__`

State: fixed. Harm: stops. Found among the manual's rough edges, where earlier testers, all models, had left it.

## How it showed

The job was refused, since the class had "no attribute '_S__g'" (L8).

## Cause

Cloudpickle leaves out a slot's descriptor by the name in `__slots__`, which Python has changed for a private one.

## Fix

The copy of a class leaves out every such descriptor.

## Test

The case `a private slot` of `test_a_worker_gives_the_answer_of_the_analysts_process` in `tests/unit/executor/copies/test_modules.py`.

## Cost

None.
