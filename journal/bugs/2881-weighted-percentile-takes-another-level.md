# 2881: A weighted percentile takes another level's value

State: fixed. Harm: wrong. Found by the particle tester, before any release.

## How it showed

Of 100 particles with equal weights, `np.percentile(x, [10, 25, 50, 75, 90], weights=w, method="inverted_cdf")` gave the 90th percentile twice, and never the 75th.
With random weights, the levels `[0, 100]` gave the minimum twice. Fields with weights take the same path.
Without weights, the 7th percentile of 100 values by `inverted_cdf` was one value lower than NumPy's.

## Cause

The second pass sums the weights by bin, and so chooses a bin for each level. The third collects only those bins, and sums their weights again, in another order.
Where a level lay on the edge of its bin, the two sums could round to different sides of it. The search then went on to the next collected value, which belonged to another level.
Equal weights, which many codes use, put a round level on such an edge whenever the number of particles is round too. The level 100 is always on one.

## Fix

Each level takes its value from its own bin. A share of the weight within 1e-11 of a level has reached it, so the order of the sums does not choose between two neighbours.
There NumPy's own rounding may choose the next particle. Without weights, the position is rounded as NumPy rounds it.

## Test

`test_rounding_does_not_decide_a_weighted_percentile` and `test_quantiles_are_exact`, in `tests/unit/graph/test_particles.py`. The earlier test had three levels, and happened to round well.

## Cost

Two more binary searches for each level of a step.
