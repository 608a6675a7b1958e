# The tester `recipes`, on the fixes for settings, generators, definitions and moved directories

I read the changes for 4613, 4614, 5123, 5261-5273, 5402 and 5403, and ran recipes on real clusters, many of them also on b4ebbfcf. The finds are 5461 to 5473. Their causes come from reading.

## What held

- I submitted 52 small functions that use real libraries, each after a trial call in the script. 39 gave the script's value. Among them were Astropy, unyt, SymPy, lmfit, statsmodels, h5py, netCDF4, Zarr, scikit-image and a Pint registry of one's own.
- Fifteen kinds of edit reset their state as they should. They included a compiled library's set-up, a private slot, the precision of `decimal`, an Astropy unit and a masked array's fill value.
- Eight of ten states went on across the upgrade from b4ebbfcf. The other two are 5463.
- One unseeded generator gave 96 different numbers of 96, over four blocks, `concurrent=2`, two jobs and a new worker. Two scans that change their state in place counted no step twice.
- A precision that one recipe set did not reach another recipe.
- Per-step files, files that the simulation overwrites, temporary folders and a child program reset nothing.
- The recorder fetched everything again after captures were moved away, after a store was removed, after a swap just before the run's end, and after a swap that followed a rollback.
- The cases of 5272 and 5273 pass.

## Seen once, and not filed

- `from mpmath import sqrt` or `besselj` cannot be copied. The refusal names the way out, and b4ebbfcf refuses `besselj` too.
- A class attribute that is another class's slot, as in `alias = A.y`, is missing on the workers.
- The traps of `decimal` do not go along, so a step fails where the script gets infinity.
- An `apply` that appends its steps to a list takes one step in twice after a redistribution, if it draws from an unseeded generator. Its values are `ok`. The entry of 4614 admits the extra call.

## Not tried

I did not run the dashboard's changes of 5403, nor a restored recording beyond the case of 5272. Nor did I try `~/.cache`, 5270, or a file server with another clock. I did not go through the earlier testers' leads.
