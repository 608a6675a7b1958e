"""Each call takes a copy of everything of the analyst's that it uses, as it is on that line.

A copy is one pickle, so whatever was one object is still one. Nothing here asks what the code does with a
variable, and nothing tells a setting from a memo. See journal/one-copy-for-each-call.md.

ownership        which modules are copied, and which travel by name
names            the names in a function's bytecode
variables        the variables that those names lead to
pickler          writes functions, classes and modules by value
rebuilding       the functions that such a pickle calls as it loads
compiled         the names of compiled functions, and the variables of Fortran modules
jitted           Numba's functions and classes
singletons       the names of installed packages' sentinels and generators
generators       ordinary random generators, whose copies would repeat each other's numbers
installed        the values and options of installed packages
caches           the entries of a `functools.cache`
views            arrays that share their memory
tables           large arrays, which travel once however many copies hold them
taking           `Copy`, which the analyst's process takes
opened           `Opened`, which is a copy that has been loaded, and can run
"""
