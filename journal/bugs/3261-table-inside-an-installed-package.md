# 3261: A changed table inside a group's package is mixed into a state

State: fixed. Harm: wrong. Found by [the outside tester](../an-outsiders-test.md).

## How it showed

A step called a function of a group's package, which read a table of rates beside its own source. The table was edited, and the package installed again under the same version.
The average went on with no `reason`: 2.32 for 3. That happened with a package of 3 modules and with one of 121.

## Cause

A step's reads inside installed packages are left out, and a package counted only by its code.

## Fix

For each package from no index that its functions use, a state also keeps a digest of the hashes that the installer has recorded for its other files. An older state has no such entry, and goes on.

## Cost

A change of any data file in that package resets the state, even of one that no step reads.

## Test

`test_a_table_that_a_step_reads_inside_the_analysts_package_counts` in `tests/cluster/campaign/test_observed_reads.py`.
