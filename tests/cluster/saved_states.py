"""The campaign behind the samples of saved states: every built-in analysis with state, on a small field.

`python tests/cluster/saved_states.py DIRECTORY` writes a sample in the format of the Tailrace that runs it.
With `sketch` as a second argument, the sample is of a sketched POD, with `lags` of lags and windows,
with `float32` of states that follow float32 arithmetic, and with `rates` of maths between two derivatives.
With `sliced` it is of partial states, which a second run takes to larger blocks.
With `statistics` it is of `time_statistics` on bursts.
With `gaps` it is of an average that has left steps out. The sample of a tentative state has the same recipe:
version 0.7.0 ran it at the times 0, 1, 2 and 0.
"""

import sys
import zipfile
from pathlib import Path

import dask.array as da
import numpy as np
from dask.delayed import delayed

import tailrace

SHAPE, RESTART, SECOND_RESTART = (24, 22), 4, 6
LONG_RUN = 150


def field(step):
    """Three waves, so that a truncated PCA drops nothing."""
    x, y = np.ogrid[: SHAPE[0], : SHAPE[1]]
    return 3 * np.sin(x / 5 - step / 3) * np.cos(y / 4) + np.cos(x / 3 + y / 7) * np.sin(step * step / 9)


def bursts(step):
    """White noise, and after the long run one burst in every other row."""
    return np.random.default_rng(step).normal(size=SHAPE) + 30 * (step == 170) * (np.indices(SHAPE)[0] % 2)


def recipe(arrays):
    phi = arrays["phi"]
    probe, row = phi[:, 0, 0], phi[:, 3]

    def remember(alerts, alert):
        alerts = delayed(lambda old, new: (*old, new))(alerts[0], alert)
        return [alerts], delayed(lambda all_of: sum(each.peak for each in all_of))(alerts)

    return {
        "average": tailrace.time_average(phi[:, :, :4]),
        "covariance": tailrace.incremental_pca(phi[:, :, :5], 2, feature_axes=2, forget=0.9),
        "few_features": tailrace.incremental_pca(row[:, :6], 2, weights=np.arange(1.0, 7)),
        "pod": tailrace.incremental_pca(phi, 2, spare=1),
        "pod_of_rows": tailrace.incremental_pca(phi.astype("float32"), 1, spare=2, components=False),
        "sum": tailrace.scan(lambda old, new: (old + new,) * 2, da.zeros_like, row),
        "objects": tailrace.scan(remember, [delayed(())], tailrace.alert(phi, above=1)),
        "increments": tailrace.scan(lambda old, new: (old + abs(new),) * 2, 0.0, probe - probe.lag(1)),
        "window": row.window(3).mean(axis=1),
    }


def sketch_recipe(arrays):
    """The field is wider than a patch of the fold, and has an axis that the fold moves."""
    wide = np.repeat(arrays["phi"][:, :17, :2, None], 300, axis=3).transpose(0, 1, 3, 2)
    return {"sketch": tailrace.incremental_pca(wide, 2, method="sketch", spare=1, thin=(4, 150, 1))}


def lags_recipe(arrays):
    phi = arrays["phi"]
    mean = tailrace.time_average(phi[:, :, :3])
    rates = tailrace.derivative(phi[:, :, 0])
    return {
        "drift": tailrace.time_average(tailrace.derivative(mean, order=2)),
        "rise": mean - mean.lag(3),
        "bursts": tailrace.time_average(rates.window(2, hop=2).max(axis=1)) + phi.mean(axis=2).lag(2),
        "quotient": tailrace.time_average(tailrace.derivative((phi.astype("f4") / 3).max(axis=1))),
        "energy": tailrace.time_average((phi.astype("f4") ** 2).window(2).mean(axis=(1, 2))),
        "smooth": tailrace.time_average(tailrace.derivative(phi.map_blocks(np.sin).max(axis=1))),
    }


def float32_recipe(arrays, level=0.0):
    """Version 0.5.0 kept all of these states in float32. Only the last three depend on the level."""
    phi = arrays["phi"].astype("f4")
    row, both = phi[:, 3], np.stack([phi, phi * phi], axis=3)
    shear = tailrace.derivative(np.gradient(phi[:, :6] / 3, axis=2))
    rolled = tailrace.derivative(np.roll(row * row, 1, 1))
    peak = (both / 3).max(axis=3)

    def smoothed(**options):
        return tailrace.scan(lambda old, new: (0.5 * old + new,) * 2, da.zeros_like, peak[:, 0], **options)

    return {
        "window": tailrace.time_average((row**2).window(3).max(axis=1)),
        "window alone": (row * row).window(3).max(axis=1),
        "shear": tailrace.time_average(abs(shear).max(axis=(1, 2))),
        "rolled": tailrace.time_average(rolled.max(axis=1) + rolled.mean(axis=1)),
        "square": tailrace.time_average(np.maximum(row * row, 1) * rolled),
        "pod": tailrace.incremental_pca(2 * peak, 1, spare=8)["explained_variance"],
        "pod of a product": tailrace.incremental_pca((both * 3).max(axis=3), 1, spare=8)[
            "explained_variance"
        ],
        "smoothed": smoothed() - level,
        "versioned": smoothed(version=1) - level,
        "edited window": tailrace.time_average((row**2).window(3).max(axis=1)) - level,
    }


def rates_recipe(arrays):
    row = arrays["phi"][:, 3]
    rate = tailrace.derivative(row)
    between = {
        "scaled": 3 * rate,
        "largest": abs(rate).max(axis=1),
        "mapped": rate.map_blocks(lambda block: 2 * block),
        "mixed": (row * rate).sum(axis=1),
    }
    return {name: tailrace.time_average(tailrace.derivative(y)) for name, y in between.items()}


def sliced_recipe(arrays, then=lambda average: average[:, 1]):
    """Versions up to 0.6.0 padded these states with zeros when the blocks grew."""
    phi = arrays["phi"]

    def total(x):
        return tailrace.scan(lambda old, new: (old + new,) * 2, da.zeros_like, x)

    def blurred(step):
        return step.map_overlap(lambda block: block + np.roll(block, 1, 0), depth={0: 1}, boundary="reflect")

    return {
        "row": then(tailrace.time_average(phi)),
        "halo": total(phi).map(blurred)[:, 1],
        "profile": total(phi[:, 1:].mean(axis=2))[:, :2],
        "change": total(phi - phi.lag(3))[:, 1],
    }


def gaps_recipe(arrays):
    return {"average": tailrace.time_average(arrays["phi"][:, 0, 0])}


def statistics_recipe(arrays):
    """Its sample is of version 0.8.0, which kept no kurtosis. The second state is partial."""
    phi = arrays["phi"]
    return {
        "whole": tailrace.time_statistics(phi[:, :, 0]),
        "part": tailrace.time_statistics(phi[:, :, 1])["error"][:, :3],
    }


def unit_si_recipe(arrays):
    """Its sample came through the engine: iterations 0 to 30 of `adios2_outputs.py`, in float32 times 2."""
    rho = arrays["rho"]

    def total(x, **options):
        return tailrace.scan(lambda old, new: (old + new,) * 2, da.zeros_like, x, **options)

    return {
        "average": tailrace.time_average(rho),
        "sum": total(rho),
        "versioned": total(rho, version=1),
        "increments": total(rho - rho.lag(1)),
        "pod": tailrace.incremental_pca(rho, 1)["explained_variance"],
        "sketch": tailrace.incremental_pca(rho, 1, method="sketch")["explained_variance"],
    }


def compress(path):
    """Nearly all the buckets of a small field are zero."""
    with zipfile.ZipFile(path) as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        for name, contents in members.items():
            archive.writestr(name, contents)


def simulate(address, job, steps, edges, time=float, field=field):
    """Ranks that share the first axis put the steps, and the job reaches their end."""
    bridges = [
        tailrace.Bridge(
            address,
            rank=rank,
            size=len(edges) - 1,
            arrays={"phi": tailrace.Block(SHAPE, (start, 0), (edges[rank + 1] - start, SHAPE[1]), "float64")},
            first_step=steps[0],
        )
        for rank, start in enumerate(edges[:-1])
    ]
    for step in steps:
        assert all(bridge.wait_for_analysis(60) for bridge in bridges)
        for bridge, piece in zip(bridges, np.split(field(step), edges[1:-1]), strict=True):
            bridge.put({"phi": piece}, time=time(step), checkpoint=step + 1 in (RESTART, LONG_RUN))
    for bridge in bridges:
        bridge.close()
    return {name: list(job.latest().results(name, timeout=60)) for name in job.analyses}


if __name__ == "__main__":
    with tailrace.LocalCluster(1) as cluster, tailrace.Client(cluster.address) as client:
        sampled = client.submit(globals()["_".join([*sys.argv[2:], "recipe"])], name="sample")
        if sys.argv[2:] == ["sliced"]:
            simulate(cluster.address, sampled, range(RESTART), [0, 4, 8, 24])
            sampled.save(sys.argv[1])
            simulate(cluster.address, sampled, range(RESTART, SECOND_RESTART), [0, 10, 20, 24])
        elif sys.argv[2:] == ["statistics"]:
            simulate(cluster.address, sampled, range(LONG_RUN), [0, 10, 24], field=bursts)
        else:
            simulate(cluster.address, sampled, range(RESTART), [0, 10, 24])
        if sys.argv[2:] == ["gaps"]:  # Steps 4 and 5 are left out, and the time of step 7 goes back.
            simulate(
                cluster.address,
                sampled,
                range(SECOND_RESTART, 9),
                [0, 24],
                lambda step: float(step * (step != 7)),
            )
        sampled.save(sys.argv[1])
    for saved in Path(sys.argv[1]).glob("*/*.npz"):
        compress(saved)
