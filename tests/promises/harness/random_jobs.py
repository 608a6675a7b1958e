"""Draws recipes from the whole language. Each is a few stages that keep the field's shape, and an ending."""

import random

RECIPE = """
import numpy as np, tailrace
SPACE = (1, 2, 3)
def analyses(arrays):
    found = {{}}
{}
    return found
"""
SOURCES = ["arrays['u']"] * 3 + ["arrays['u'].packed()", "arrays['u'][:, 5:-9]", "arrays['u'][:, :, ::2]"]
IN_SPACE = [
    "x * x + np.sin(x)",
    "np.where(x > 0.5, x, 0)",
    "x.astype('f8')",
    "(9 * x).astype('i2') * 1.0",
    "np.gradient(x, axis={axis})",
    "np.roll(x, 1, {axis}) + np.roll(x, -1, {axis}) - 2 * x",
    "np.diff(x, axis={axis})",
    "np.cumsum(x, axis={axis})",
    "np.sort(x, axis={axis})",
    "abs(np.fft.fft(x, axis={axis}))",
    "np.fft.fftn(x, axes=SPACE).real",
    "x - x.mean({axis}, keepdims=True)",
    "x / (1 + x.std({axis}, keepdims=True))",
    "x.transpose(0, 3, 1, 2)",
    "np.pad(x, ((0, 0), (1, 1), (1, 1), (1, 1)), mode='wrap')",
    "x @ np.eye(x.shape[3], dtype='f4')",
    "np.interp(x, [0, 0.5, 1], [1, 2, 0])",
]
IN_TIME = [
    "x - x.lag(2)",
    "tailrace.derivative(x, order=2)",
    "tailrace.time_average(x)",
    "x.window(3).mean(axis=1)",
    "x.window(3).std(axis=1)",
    "x.window(2).max(axis=1)",
    "tailrace.scan(lambda state, now: (0.9 * state + 0.1 * now,) * 2, lambda first: first, x)",
]
ENDINGS = [
    "x.sum(axis=SPACE)",
    "x.mean(axis={axis})",
    "x.var(axis={axis}).max(axis=1)",
    "np.nanargmax(x, axis={axis}).mean(axis=1)",
    "np.median(x, axis={axis}).max(axis=1)",
    "np.percentile(x, [5, 50], axis=SPACE)",
    "np.histogram(x, bins=20, range=(0, 1), weights=x)[0]",
    "x.groupby(np.arange(x.shape[3]) % 7).mean().max(axis=1)",
    "np.einsum('tijk,tijl->tkl', x, x)",
    "tailrace.alert(x, above=0.99)",
    "tailrace.incremental_pca(x, 3, feature_axes=(3,))",
    "tailrace.incremental_pca(x, 2, spare=2, thin=8)",
    "x.apply(np.max, shape=(), dtype='f8')",
    "x[:, ::4, ::4, ::4]",
]


def recipe(chance: random.Random, names: list[str]) -> str:
    lines = []
    for name in names:
        stages = chance.sample(IN_SPACE, chance.randrange(3)) + chance.sample(IN_TIME, chance.randrange(2))
        chance.shuffle(stages)
        for stage in chance.choice(SOURCES), *stages, chance.choice(ENDINGS):
            lines.append("    x = " + stage.format(axis=chance.randint(1, 3)))
        lines.append(f"    found[{name!r}] = x")
    return RECIPE.format("\n".join(lines))
