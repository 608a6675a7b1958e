# 6760: A single element is read before it has landed

State: fixed. Harm: wrong. Found by the engine tester.

## How it showed

With pieces of 16 MiB or more, `(x / x[:, -1:, -1:, -1:]).sum(axis=3)` was `ok` and wrong from the third step on. It was divided by an earlier step's element, or by zero.

## Cause

A head start binds its pass as soon as the tile's header has come. Binding also works out the pass' single numbers, in Python, and that read an element of a buffer which was still to be filled.
The step then kept those numbers for all its ranks, even if the head start was dropped. So bytes that no tag had covered reached a result.

## Fix

A pass gets no head start if one of its single numbers comes from the piece that is landing.

## Test

`test_a_single_element_is_not_read_before_its_tile_has_passed_its_check`.

## Cost

Such a pass begins once its tile is whole, as those of small pieces do.

## What did not work

Nothing else was built. Waiting until the element has landed would not do, since the tile may yet fail its check.
