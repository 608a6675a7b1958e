# How are regions of any form reduced?

A flux-surface average written with 100 masks took 4.5 s a step and 15 s to submit, since each mask is a list of indices that the ranks pick.

`groupby` reads the field once instead. Each chunk is reduced with `ufunc.at` into one entry for each group, and the entries are merged in a tree.
For 490,000 float64 values on two ranks and 100 surfaces, the time from `put` to the result was 41 to 227 ms over 20 steps, with a median of about 60.
A second analysis ran beside it, at a load of 67 on 32 cores, and every answer was checked. NumPy's `bincount` takes 2 to 3 ms, so this is not yet tuned.

## Labels that only the workers see

A static array's largest label is unknown at `submit`, and a virtual array needs a shape. Demanding `groups=` would make the plainest use an error.
So without it the result is an object of unknown shape, like a PCA's field. It can be published, and takes elementwise maths.

## Left for later

The counts of static labels are computed again on each step. `max` and `min` give floats, for the NaN of an unused label, so integers beyond `2**53` are rounded.
