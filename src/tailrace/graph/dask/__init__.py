"""Running an analyst's Dask code once, to turn its graph into tasks."""
