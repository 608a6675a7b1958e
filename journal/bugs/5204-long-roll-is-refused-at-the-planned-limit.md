# 5204: A roll along a long axis is refused at the planned limit, and a gradient passes it

State: fixed. Harm: stops. Found by the tester `record`, a model.

## How it showed

`abs(np.roll(u, 1, axis=1) - u).max(axis=1)` of a line of 16 million float32 was refused at the planned 354 MB, with "compiling the recipe ran out of memory at 618 MiB", against C4. It did so in 2 of 2 runs, and started with five times the limit.
`np.gradient` of 64 million, on eight ranks and eight workers, took the compiling worker to 140% of its planned 652 MB, against O6 (one run).

## Cause

Building these expressions takes memory for each index of the whole axis, on the one worker that compiles, and no plan counts it. More workers do not help.
Under `tracemalloc` that is 56 bytes an index for `roll` and `fftshift` (`_rolled` in `graph/functions/joins.py`), 48 for `repeat`, 25 for `pad`, 24 for `rfft` and `unwrap`, and 16 for `trapezoid` and `gradient`.
`Gradient.__init__` (`graph/ir/chunkwise.py`) runs NumPy on a whole line only to learn the type.

## Fix

`tailrace plan` measures by how much its own compiling process grows. If that exceeds what the limit leaves beside the data, it names a limit with room for it. That covers a recipe's own tables too.
A gradient with even spacing learns its type from three elements.

## Test

`test_a_recipe_that_takes_much_memory_to_compile` in `tests/cluster/worker/test_planned_limit.py`. It fails without the fix.

## Cost

Such a recipe's limit comes from a measurement, and may differ a little between two plans. `roll`, `repeat` and the others still take memory for each index.
Only `plan` knows the figure. A refusal by the scheduler, and `plan --memory-limit`, still go by the reservations alone.
