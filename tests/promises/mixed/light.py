"""A recipe with only one state as large as the field: the lag of `travelled`."""

from tests.promises.mixed import recipes


def analyses(arrays):
    everything = recipes.analyses(arrays)
    return {name: everything[name] for name in everything if name not in ("total", "third", "average")}
