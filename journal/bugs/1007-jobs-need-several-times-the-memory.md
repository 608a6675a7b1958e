# 1007: Jobs need several times the memory that they did

State: fixed. Harm: stops. Found by the tester of the language's fixes.

## How it showed

For a field of 8 MB on two workers, the least memory limit of `(x / 3).window(6).max(...)` rose from 657 MB to 2,223 MB. That of a
lag of 20 beside a time average of one number's derivative rose from 325 MB to 1,804 MB.

## Cause

A maximum read both the float32 window and its float64 twin, to choose between them. And one flag made an analysis carry all of
its lags if any fed a scan.

## Fix

A field that only moves elements has a second kind of twin, whose values are NumPy's own unless those are out of range. An extreme
or an alert reads that one alone. As a side effect, it now sees an underflow on the way behind such a field.

The twin of a window carries the float32 operands of its arithmetic if those are smaller than the float64 results, and does the
arithmetic on all its steps when it is due (`graph/compile/narrow_windows.py`). So a window of one array's arithmetic has the state that it had in 0.5.0.

If a sum, a mean or an extreme of the window takes in spatial axes, each step is reduced before it enters the window. So
`(n * phi).window(6).mean((1, 2, 3))` carries six numbers.

The plan also counted two whole versions of every lag and window, and a third in the executor, although a step adds only one segment to a large one.
It now counts what a step renews (`state_sizes` in `graph/compile/states.py`). A restored history is cut into segments, or it would stay whole until its last value had left.
That wins back nearly all that float64 costs: see [the cost](#cost).

**What stays float64:** a window of the arithmetic of two arrays, or of a derivative of a product, is float64 if it is reduced over its steps alone,
or is under a variance or an alert, or is transposed or combined with another array first. The manual promises float64 for the terms of a sum, and a product of two
float32 numbers has 48 significant bits, so four bytes for each element cannot hold a moving mean's terms.
A recipe's window of up to 64 MiB is float64 too, and so is any in an analysis whose scans are fed by a lag or window, since saved states hold its results.

The compiler notes for each simulation array how far back the scans need it (`Graph.scanned_lags`). Longer lags and other windows
are leased again, and warm up after a restart while the state goes on.

## Test

`test_a_window_under_an_alert_is_carried_once` in `test_precision.py`, and
`test_a_large_past_that_feeds_no_scan_is_leased_beside_one_that_does` in `test_earlier_lags.py`. The stencil's memory test no
longer shields its stencil from the widening. It counts pieces in the type of the result, and runs in both types.

`test_a_window_of_a_quotient_needs_no_more_memory_than_its_float32_steps` and the four tests after it in `test_precision.py`.
`test_history_memory.py` has the plan. It replaces an expected failure, which asked for a state of four bytes an element, and no moving mean in float64 can have that.

## Cost

These are the least limits in GB for a dict on two workers, with two arrays of 128 MB on 64 ranks. Each window is reduced over its steps.

| Window | With two versions | With what a step renews |
|---|---|---|
| `(n * phi).window(6)`, float64 | 11.4 | 7.2 |
| `(n * phi).window(20)`, float64 | 35.6 | 19.7 |
| `(n * phi).window(64)`, float64 | 111.9 | 59.9 |
| `(+(n * phi)).window(20)`, float32 as in 0.5.0 | 17.9 | 9.9 |

So the float64 window of 20 needs a tenth more than the float32 one did. A recipe that keeps the window with its checkpoints gains less, since each checkpoint holds all of it.
A window of 640 MB ran on three workers at its least limit of 1,846 MB, through the loss of one. No worker took more than 1,025 MB.

For a field of 8 MB on two workers, a window `(x / 3).window(6)` that carries its operand has 101 MB of state, as in 0.5.0. It asks for a limit of 629 MB
(489 MB in 0.5.0), and takes 59 ms of CPU a step (23 ms). The figures below are from before windows carried their operands.

The lag of 20 needs 325 MB again, and a window of 20 needs 315 MB, as in 0.5.0. The window of a quotient needed 1,524 MB, since it
was float64, so the tester's first job was still refused at 1 GB. Written as `x.window(6) / 3` it fits in 300 MB. With `+(x / 3)`,
which is not widened, it needs 825 MB, and why that is more than 657 MB was not looked into. The changelog has the upgrade step.
The Laplacian of a Laplacian reserves 2.56 float32 pieces, after 3.75, and 1.38 without the widening.

## What did not work

Keeping a step in float32 unless it is out of range was rejected on paper: the memory that is reserved would no longer be a bound.
So was float32 with one exponent for each chunk, which loses the small values of a chunk that spans over 76 decades.
