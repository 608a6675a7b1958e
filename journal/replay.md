# How does saved output get into a cluster?

Nothing could be tried on yesterday's output at full size, since `evaluate` runs in one process.

## One reader, many bridges

| Option | Why, or why not |
|---|---|
| A process for each rank, which reads its own block | Rejected on paper. Most files have one chunk for each step, which every rank would unpack. Blocks that follow the chunks would leave all but one rank idle. |
| One process that reads, and has a bridge for each rank (chosen) | Each chunk is unpacked once, and a damaged file gives one message. The price is one core for unpacking, and one machine's link. |

The reader is the package `datasets`, which `evaluate` uses too ([bug 2461](bugs/2461-evaluate-misreads-saved-output.md) has its figures).
An openPMD mesh is wrapped as a lazy xarray array, so labels and times have one path.

## Telling formats apart

Names do not tell: netCDF 4 and most openPMD are HDF5, and users drop suffixes. So the content decides. An `openPMD` attribute means a series, and a dimension scale means netCDF.
