# How results are recorded

A recording must open in plain xarray while it grows, and survive its recorder's death with no gap or repeat.

## The consolidated metadata is the commit

xarray refuses a group whose arrays differ in length, and Zarr resizes them one by one. So `to_zarr(append_dim=...)`,
killed midway, leaves arrays of different lengths, which the next append builds on. A store for each batch would be atomic,
but it is not one dataset, and a day would make thousands. Neither was built.

Zarr's consolidated metadata is one file with every array's shape, and xarray reads it by default. The recorder writes it
last, and takes its own place from it when it starts. A test ends the recorder at writes throughout two batches.

## One store for all runs

Rows are appended along `row`, since a step can occur in several runs. A store for each run would keep `step` unique, but
plain xarray could then not open a campaign. `superseded` is worked out afresh from the list of runs whenever a recorder
starts, so a death while flagging needs no repair. That list is in `recording.json`, because a run supersedes earlier
results even where it has published none, and because changing a group's attributes would also rewrite the commit.
