# Windows that fill, and stay cheap

## Under overload

A `window(6)` beside a slow analysis of its job was never `ok` again. After a skip, 0.4.0 waited until the window's own lane had no
backlog. That lane was the quick one, so it never had any, and the skips went on alternating. It is the whole priority's backlog that has to shrink.

These are real processes, with an analysis at half of the simulation's speed, counted from the first skip. Small pieces give a rank
64 buffers, and large ones four.

| After a skip, wait for | Small pieces: `ok` of steps, longest gap | Large pieces |
|---|---|---|
| The window's own lane (`cf99cc8`) | 0 of 636 | 0 of 386 |
| Three quarters of the credits (`c1c9b34`) | 264 of 638, 103 steps | 98 of 386, 18 steps |
| **The credits for two windows, or three quarters if that is less** (`3180d53`) | 240 of 636, 30 steps | 97 of 386, 18 steps |

Longer stretches waste fewer steps on warming up, but every analysis of that priority is blind in between. We gave up a tenth of the
results for gaps a third as long. We did not build waiting for an empty backlog: one rare, slow analysis would then cost its equals many steps after each late offer.

## The cost of a long history

A window of 512 values of 64,000 bytes is 33 MB, and took 4.6 GB. Values under 64 KiB were stacked and copied whole on every step.
The store keeps a pool of buffers for each size, and the state had a new size on almost every step. Larger values were sent once, but
each was still named to the executor on every step, so their cost grew too. Carried lags had the same fault.

| Values of | Kept as | Workers' CPU ms a step, in each quarter of the filling | Growth |
|---|---|---|---|
| 64,000 bytes | One array (`cf99cc8`) | 30, 52, 67, 87 | 4,606 MB |
| | **Segments** | 11, 12, 12, 12 | 112 MB |
| 65,600 bytes | One read-only array each (`cf99cc8`) | 13, 17, 24, 33 | 81 MB |
| | **Segments** | 11, 11, 11, 11 | 82 MB |

The second pair is why we did not simply freeze the values in blocks of 64 KiB. Segments of equal length are joined, as the digits
of a binary counter carry, up to a sixteenth of the history or 8 MiB. So there are about twenty, and a value is copied up to six times in its life.
