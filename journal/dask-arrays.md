# Which kind of Dask array does an analyst's function get?

With Dask's `array.query-planning` setting on, `da.Array` is another class, built from expressions. `map`, `scan`, `alert` and the PCA
all raised, because they built arrays from graphs.

| Option | Verdict |
|---|---|
| Turn the setting off | Dask reads it once, when `dask.array` is first imported, which an analyst may have done already. |
| Always hand out the old class | Under the setting, Dask's reductions are those of the new class, and most `da` functions are replaced, so the old class cannot be used with them. This is from reading Dask, and was not built. |
| Hand out the configured class, and keep what differs in one module | Chosen: `graph/dask_adapter.py`. |

The built-in analyses now use only what both classes have. The surprises were in Dask 2026.11 itself: under the setting, `delayed` fails
on arrays inside a tuple, and arithmetic between differently chunked arrays raises a `NotImplementedError` with no text. The POD passes
its arrays one by one, and the adapter adds a way out to that error. The adapter's tests pass on 2026.11.0 and 2027.1.0, hence the cap.

A bare `KeyError` from `da.linalg.qr` had a like cause. For a wide matrix in several rows of chunks, Dask declares chunks of Q that
its graph lacks. The compiler now refuses any graph with a missing chunk, and says how to avoid it.
