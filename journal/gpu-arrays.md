# Arrays on a GPU: cut on the device, with no GPU to try it on

## The problem

Most fusion codes run on a GPU, and had to copy a whole block to the host for `put`, even where the contract reads a plane of it.

No request for a GPU got one, over two days. So **nothing here is measured,** and only what the test device of `array-api-strict` can check is built.
Three more requests before the release, ten minutes apart, got none either. Nor did three before 0.9.0, or two requests during the work on speed after 0.8.0, twenty minutes apart.
Three scripts are ready and have never run on one: [the product's `put`](gpu-put.py), which also checks each answer, [a probe](gpu-drain.py) of each way to get a block to the host,
and [a check](gpu-check.py) of 25 jobs, types and layouts against the host's bits, with arrays that are still being computed and are overwritten at once. The first and the last pass with NumPy's arrays.

## Options

| Option | Verdict |
|---|---|
| Copy the contracted boxes into a sparse twin of the block on the host, and cut that as usual | It needs no change to `Cut`, but each byte crosses the host's memory once more, and an alert would move its whole box. |
| **Select the boxes on the device, join them, and make one transfer for each block** | Built. A thousand probes then wait for the device once. If the boxes add up to the block, the block itself travels. |
| Transfer straight into the piece | It saves a pass on the host, but DLPack cannot name a destination, so each library needs its own lines, and none could be run. |
| A snapshot on the device, which drains beside the solver | This is the only way to the goal of a tenth of `put(x.get())` when all is contracted. It needs streams, which the array API lacks. Not built. |
| A whole summary on the device | It would need the floats' bits, for NaN's sign and for -0.0, and the array API has no view. Some libraries also flush subnormal numbers. |
| **Only the quiet summary on the device** | Built. Two extremes and their places are exact in any order. Anything doubtful takes the box to the host, whose survey decides. Without that rule, the test with signed zeros fails. |
| Sums on the device | Their bits would differ from the workers'. The block goes to the host. |

A field that is never negative has zeros, which would send every step to the host. So only an extreme that the alert seeks has to be a normal number.
