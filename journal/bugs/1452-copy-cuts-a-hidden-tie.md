# 1452: A copied variable loses a tie that no other variable shows

State: fixed. Harm: wrong. Found by the second tester of analysts' code. 0.5.0 does not have this bug, which came with the fix of [813](813-changed-module-setting-is-ignored.md).

## How it showed

A helper's function wrote a work array through a view, and the analyst tried it once. The cluster then gave 140, 140, 140 as `ok` for 140, 280, 420.
That took a view of over 16 MiB, a view in a closure, or a `ctypes` pointer that the import had made.

After `OPTIONS["verbose"] = True`, `OPTIONS["edge"] is PERIODIC` was false if a closure held `PERIODIC`, or if an object with a lock or with an unseeded generator held it too.

## Cause

The changed variable is replaced by a copy. Closures, pointers and variables that differ between imports keep the workers' original. A group that cannot be pickled goes as separate copies, with no warning. See [1361](1361-setting-cuts-shared-memory.md).

## Fix

It ended with [one copy for each call](../one-copy-for-each-call.md). All variables are in one pickle, which keeps their ties. A pointer, a C library, and a variable that holds an array's address are refused by name. `import_on_workers` then keeps the tie, since the worker's import makes both ends.

## Test

`tests/unit/executor/copies/test_refusals.py`.

## What 0.6.0 did

The rest of this entry describes that release, whose mechanism is gone.

- A work array that is written through a closure or a view is no setting, and is not sent ([1454](1454-trial-call-still-resets-a-state.md)).
- A copy refers to the worker's own object, wherever it shares an unchanged one with a variable that stays behind. So `PERIODIC` is still `PERIODIC`.
- An array whose memory something else holds is set in place while the call runs. That is a closure, a pointer, an object that cannot be pickled, memory that NumPy does not own, or an import that takes `TABLE.ctypes`.
- Of an object that cannot be pickled, the changed parts are sent, at any depth, and they keep their ties too.

The tester's cases `closureview`, `ctypesbuf`, `sentinel`, `sentlock` and `seedless_owner` pass.

What remains is an array whose bare address a library has kept, if the top of the helper does not spell `TABLE.ctypes`. No Python object shows that tie.
With a real C library that keeps the address of a work array, a trial call gave 14, 14, 14 as `ok` for 2, 4, 6, or a crash if an object held the array and a handle.

## Cost

An array that is set in place is copied four times in each call, and the call's result once.

## What did not work

Setting every changed array in place if a call can reach compiled code mended those two cases. But values do not show whether an array was filled or replaced, so it gave wrong answers to programs that were right ([1961](1961-replaced-array-overwrites-its-original.md)), and failed others ([2104](2104-work-array-that-is-a-default.md)). It was undone.

The first fix only left out an array that shares its base with a work array, which caused [1457](1457-setting-beside-a-work-array.md).

Setting everything in place would keep every tie, and was rejected on paper. Two calls with two filters would share one filter's cached kernel. And a result that holds the array would change when the worker's own contents come back.
