"""NumPy's and xarray's rules for arguments, indices and labels. Nothing here knows the virtual array."""
