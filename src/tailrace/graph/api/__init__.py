"""The virtual array as analysts use it, with NumPy's and xarray's rules."""
