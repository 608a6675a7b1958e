# 1453: A trial call breaks a helper that sets itself up through another name

State: fixed. Harm: stops. Found by the second tester of analysts' code. 0.5.0 does not have this bug, which came with the fix of [813](813-changed-module-setting-is-ignored.md).

## How it showed

A helper factorised a matrix on first use, and the analyst tried it once. Every step then failed, with `if other.N != n: other.prepare(n)` or with `if STATE.n != n: prepare(STATE, n)`.
With `cache = CACHE; cache["lu"] = splu(matrix)` the job was refused.

## Cause

Those writes are not recognised as the function's own, as in [1364](1364-flag-without-its-set-up.md). So the size is sent as a setting, and the factorisation cannot be pickled.

## Fix

It ended with [one copy for each call](../one-copy-for-each-call.md). A flag and what it stands for are copied together, or the call is refused. So is a call that reaches a `ctypes` library. The variables of the analyst's f2py modules are copied too. What a trial call has set up elsewhere inside a compiled module stays behind, although its Python flag travels. That is cloudpickle's behaviour. The manual says that changes inside such a module do not travel, and `import_on_workers` is the way out.

## Test

`tests/unit/executor/copies/test_refusals.py` and `tests/cluster/own_code/test_compiled_helpers.py`.

## What 0.6.0 did

The rest of this entry describes that release, whose mechanism is gone.

A setter that any helper calls counts as set-up, which mends the first form. Writes through an argument or a local name are now followed to their objects, as in [1454](1454-trial-call-still-resets-a-state.md).

Such a write may also fill in an option that the analyst has set, as in `if options["dx"] is None`. So it is the function's own only with a sign of a set-up:
its function always stores a constant there, or something that nothing reads; every call adds to it; it is a flag ([1786](1786-flag-arrives-without-its-table.md)); or its function has stored something that cannot be pickled, or a library's handle.
A handle is a number of at least `2**40` that points into this process' memory, in a call that can reach compiled code. With a real C library, such a set-up had crashed every step.
In those last cases an option that this function could have filled in stays behind too.
The tester's cases `lu_alias`, `lu_dict` and `lu_2mod` pass.

What remains is a set-up with none of those signs, such as `state.handle = library.create()` with a small number for a handle: an index, or an address in a Python that is not position-independent. It is sent, and means nothing on a worker. So is a flag that `setattr` stores under a computed name.
Its text and its value are those of `options.dx = library.spacing()`, where the analyst may have set the number, and leaving that behind would give a wrong answer.

## Cost

For each call, what its functions have stored is pickled once for a test, without the arrays' contents.
