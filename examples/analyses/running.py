"""A running mean and variance at every point. `scan` carries state, here chunked as the field is."""

import dask.array as da

import tailrace


def running_statistics(x):
    """Welford's update in float64, which keeps small fluctuations on a large background."""

    def update(state, step):
        count, mean, squares = state
        count = count + 1
        change = step - mean
        mean = mean + change / count
        squares = squares + change * (step - mean)
        return (count, mean, squares), {"mean": mean, "variance": squares / da.maximum(count - 1, 1)}

    return tailrace.scan(update, (0, 0.0, 0.0), x.astype("float64"))
