# 418: Older results cannot be read with msgspec 0.19

State: fixed. Harm: stops. Found by the environment tester.

## How it showed

With msgspec 0.19, which `pyproject.toml` allowed, reading any but the latest results raised `ValueError: memoryview assignment: lvalue and rvalue have different structures`.

## Cause

Older results are kept in pages, whose values are decoded as memoryviews. Those from msgspec 0.19 cannot be assigned to a buffer of bytes. No check ran on the lowest versions.

## Fix

Tailrace requires msgspec 0.20. `.ci/run` runs the manual's examples, a live run and the tests of results on the lowest version of every direct dependency.

## Test

That last step of `.ci/run`. The case fails on 0.19.0, and passes on 0.20.0.

## Cost

That step took 72 s on four busy cores.
