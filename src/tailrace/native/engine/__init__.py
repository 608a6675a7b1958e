"""The ADIOS2 engine, behind the plugin in `source/adios2_engine.cpp`.

The plugin sends a message for each of the program's calls. `engines` collects those of a step, `plain` or
`openpmd` turns them into arrays and particles, and a `Feed` puts those through a bridge.
"""
