# 8048: A Python in FIPS mode refuses BLAKE2

State: fixed. Harm: stops. Found by the reader of the journal, a model.

## How it showed

With an imitation of Red Hat's refusal, ordinary analyses raised `ValueError`.

## Cause

Four digests that only name things used BLAKE2 without saying so: of constants, lists of indices, sums' programs and tallies.

## Fix

They pass `usedforsecurity=False`. No digest changes, so earlier states resume. No real Python in FIPS mode has run this.

## Test

`tests/unit/protocol/test_digests.py`.

## Cost

None.
