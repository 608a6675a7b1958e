"""Runs one analysis' tasks on one worker. Dask is imported only if the tasks themselves need it."""
