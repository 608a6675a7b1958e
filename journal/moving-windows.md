# Moving windows

A wakefield code moves its grid with the pulse. Coordinates were declared once, so an alert placed its peak at -3.6 µm when it was at +47.4.

## The shift travels with the timestamp

Rank 0 already sends each step's time down the relay tree, with a second copy. The shift is one more field of that message, and of the result's record.
So it needs no new promise, and a put without one pays a comparison with `None`.

Tables and recordings keep the declared coordinates, and add a column of shifts. Coordinates for each row would cost as much as a profile does, and a recording starts a new variable whenever labels change.

An alert with coordinates now waits for its step's timestamp in its last task. Its coordinator did so anyway before it published.

## `x.coords`

This was the hard part. It is a NumPy array, and it is read when the job is written, before any put has said that the axis moves. None of the rejected options was built.

| Option | Why not |
|---|---|
| Always a virtual array | Released programs pass it to SciPy, `np.gradient` and `sel`. |
| Keep the array, record the maths that is done on it, and replay that with each step's shift | It needs no declaration, and it was our first choice. But numbers escape the record. `z - z.max()`, the usual coordinate behind a pulse, would become the shifted `z` less the declared maximum: wrong, and `ok`. Closures, meshes and `weights=` escape too. And every job that uses coordinates would get a changing input, which alters the lags that it has saved. |
| The simulation declares the axis, and only there is it virtual | Chosen. What cannot take a virtual array refuses it at once, and nothing changes for other simulations. |

The price is a name that the design did not have, `Block(moving=)`. Alerts and results need no declaration.

Without one, an analysis that may hold the declared coordinates fails on shifted steps. The rule errs on the safe side: the analyst has read `x.coords["z"]` of an array that the analysis reads,
and the analysis has a constant array or a function of theirs. An alert in the same recipe therefore goes on. A single number, such as `z[0]`, is not noticed.
