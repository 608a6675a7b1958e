"""What lies inside the Zarr store of one analysis: `archive.py` writes it, and `checked.py` reads it."""
