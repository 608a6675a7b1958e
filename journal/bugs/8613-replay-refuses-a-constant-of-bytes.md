# 8613: One constant record of `int8` makes `replay` refuse a whole series

State: partly fixed. Harm: stops. Found by the tester of clients and connectors, a model.

## How it showed

The command said "invalid literal for int()", even with `--array` naming another mesh.

## Cause

openPMD's Python binding gives such a record's attribute `value` as a character.

## Fix

The constant is read through `load_chunk`, as its cells are.

## Test

`test_a_constant_may_be_a_byte` in `tests/unit/client/test_saved_openpmd.py`.

## Cost

None that was measured. Every type of number is read now. A record that openPMD itself cannot load, such as a constant that was edited into text, still makes `replay` refuse the whole series. That part has no test, since only a file that was edited by hand has shown it.
