# A copy holds values, or is refused

## The problem

Two kinds of object have a pickle that leaves their meaning behind. A lazy array names a file, which may be rewritten (5627, 5628). A Pint quantity names its unit, and takes whichever registry the loading process has (5402, 5787).
Release 0.7.0 read up to 8 MiB of a call's arrays, sampled 16 more, and left closed files and writable stores alone. For Pint, three fixes had been tried and undone.

## Arrays in files

| Option | Why, or why not |
|---|---|
| Compare a sample or a date | It was the old rule. A sample misses a change, and a date fails a file that was only touched. |
| Hash the file, and pin it as an import's | Not built. A history file that grows would fail its analysis, although the array is unchanged. |
| Copy a writable Zarr array as a read-only one | Not built. A function that saves into it would fail on every step, where a refusal comes on its line. |
| **Read it whole on the call's line, or refuse** | Built, in `executor/copies/installed/lazy_arrays.py`. |

A call reads at most 256 MiB, since a small selection of a chunked dataset still holds all of it. The job's own room is checked at the submit.
A dataset's pickle also holds its store, through its `close` method, so the copy gets a method that does nothing.

A recipe's own copy still names its files. Each run then reads them on its calls' lines, so a recipe may select a corner of a huge dataset, and saved states keep their digests.
That gave wrong values if a file's header had changed, so each run now [compares those](bugs/6341-a-recipes-lazy-array-reads-another-file.md).

## Pint

| Option | Why, or why not |
|---|---|
| Copy the registry with each quantity | Tried before, and undone: see [5402](bugs/5402-pint-quantities-fail-every-step.md). States and packages' constants then had other registries. |
| Refuse every registry but a default one | The study's prototype. Its way out, `import_on_workers`, would still have refused the quantities that a script makes from that module's registry. |
| **A registry travels by name: the default one's, or that of a module which workers import** | Built, in `executor/copies/installed/quantities.py`. States and results follow the same rule. |

A registry is compared with a new one in its options, definitions, systems, groups and contexts. Use adds prefixed units and rewrites a context's keys, so neither counts.

## What is left

- A function that uses only the coordinates of a dataset of over 256 MiB is refused, and so is one whose unused variables cannot be read.
- A delayed call that opens a file, inside a Dask graph, is a function that reads data.
- A registry with only another format for printing is refused too.
- If a worker's import changes Pint's application registry, a default quantity takes that one. That is bug 4613.
