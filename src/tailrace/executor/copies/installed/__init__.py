"""What a copy takes along or checks of installed packages, which travel by name.

installed_code   what a copy's functions may run and read in installed packages
writes           the names of what code changes
settings         the values that are only read there, which a worker compares with its own
library_options  the options of some libraries, which travel with a copy
quantities       Pint's registries, which travel by name
lazy_arrays      the arrays of xarray and Zarr whose values are still in their files
named_files      those of a recipe's own copy, whose files must still fit them at each run
"""
