"""A flux from two arrays. They need the same grid, but ranks may divide them differently."""


def radial_flux(density, velocity):
    """The turbulent particle flux through each surface. Both have the axes (time, r, theta, zeta)."""
    surface = (2, 3)
    fluctuation = density - density.mean(axis=surface, keepdims=True)
    return (fluctuation * velocity).mean(axis=surface)
