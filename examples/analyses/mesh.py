"""A temperature on the nodes of a triangular mesh. Its geometry is given as NumPy arrays."""

import numpy as np


def mesh_analyses(arrays, triangles, areas, surfaces, to_probes):
    """`surfaces` numbers each triangle's flux surface, and the sparse matrix `to_probes` interpolates."""
    at_nodes = arrays["temperature"]
    in_triangles = at_nodes[:, triangles].mean(axis=-1)
    return {
        "profile": in_triangles.groupby(surfaces).mean(weights=areas),
        "probes": to_probes @ at_nodes,
        "levels": np.percentile(at_nodes, [50, 90, 99], axis=1),
    }
