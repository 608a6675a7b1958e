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

Without one, an analysis that may hold the declared coordinates fails on shifted steps. The rule errs on the safe side: the analyst has read `x.coords["z"]` of any array of the run,
and the analysis computes with a number, an array or a function of theirs. A plain alert in the same recipe therefore goes on. Exponents and an alert's levels do not count.

A narrower rule let stale numbers through ([4607](bugs/4607-stale-coordinates-of-another-array.md), [4617](bugs/4617-one-stale-coordinate.md)). Following single numbers instead cannot work, since `float(z[0])` is a float like any other.

## Axes that do not move

A shift names an axis, and a histogram of `e["z"]` has an axis of the same name. So an axis carries whether it is fixed, through slices, rolls, joins and maths, and `Labels.moves` is the one question that alerts and plots ask.
Where a fixed axis meets one that may move, the result has no coordinates. Tables and recordings keep the answer in an attribute, which is no part of a variable's form, so that earlier recordings go on in the same variable.
Renaming the bins' axis would have needed no flag, but released programs use that name.
