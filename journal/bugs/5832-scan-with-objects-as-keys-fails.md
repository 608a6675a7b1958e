# 5832: A dict's scan whose output has objects as keys fails after a redistribution

State: fixed. Harm: lost. Found by the tester `last`, a model.

## How it showed

B1, X4, U1. No fault. A dict's scan returns `{probe: dose[probe.cell] for probe in PROBES}`, where `PROBES` is a list of eight objects of a plain class. After a redistribution to the same blocks, its accepted steps are `failed` with "has built something else than at first".
It showed in 3 of 3 runs, of two scripts. The control, with numbers as keys, passes. It is a regression from the fix of 5758: f548b603 and b4ebbfcf pass.

## Cause

From reading: a scan's outputs are now digested in the order of `nested.with_sorted_keys`, which sorts by `repr`. That of a plain object, a lambda or a partial holds its address, so the copy's keys come in another order. `_dicts_in` and `_orders_in` go by `repr` too. Keys without a steady `repr` could keep their order.

## Fix

Keys are sorted by their `repr` without its addresses. The sort is stable, so keys that are then alike keep their order.

## Test

`test_a_scans_outputs_may_have_plain_objects_as_keys` in `tests/unit/campaign/test_transcripts.py`.

## Cost

None.
