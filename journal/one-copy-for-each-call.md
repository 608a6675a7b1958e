# One copy for each call

How does an analyst's code reach the workers?

## The problem

Up to 0.6.0 the workers imported the analyst's modules, and a call took along the variables that the analyst had changed. To find those, Tailrace imported
the module again in a second process, and read the code to tell a setting from a memo. Each patch to that guess broke another case. Twelve open bugs came from it
or from the copies beside it, and ten of them gave a wrong answer as `ok`. The second import also hung an Open MPI rank that submitted a job.

## The options

Each of 170 small helpers was run in another process, and compared with calling it on the line of the call. Twelve were the triggers of open bugs, 15 were written to hurt
a design that copies, and 143 came from the tests of fixed bugs. The table counts right, loud and silently wrong answers, where loud is a refusal or an error.
The first four rows were measured with the prototype.

| Design | Open bugs | Hostile | Fixed bugs |
|---|---|---|---|
| 0.6.0 | 0, 0, 12 | 13, 0, 2 | 143, 0, 0 |
| Run the recipe again on each worker | 11, 0, 1 | 11, 0, 4 | 140, 0, 3 |
| One plain cloudpickle at the submit | 5, 0, 7 | 3, 4, 8 | 109, 24, 10 |
| One copy for each call, the prototype | 9, 2, 1 | 8, 5, 2 | 136, 7, 0 |
| One copy for each call, as built | 9, 2, 1 | 10, 2, 3 | 137, 6, 0 |

Running the recipe again scores well, but workers then disagree on unseeded weights or an edited file, and a notebook has no recipe to run.
The copy has a rule that fits in a sentence. Its four wrong answers all follow from that sentence, and cloudpickle gives them too: a changed constant of SciPy, and three
helpers whose import acts on the process that runs it. The first landing added 1,701 lines to the source and removed 2,895.

The first `apply` of a small helper took 440 to 490 ms in 0.6.0, and takes 3 ms. Later ones took 0.3 to 0.6 ms, and take 0.2 to 0.3 (three runs each, on a busy machine).

## Decisions inside it

**Which variables.** Whole modules were refused for an open log that no function used, and sent unused tables. The prototype sent each variable whose name any function spelt,
so `np.log` would have pulled in a helper's `log`. Now dotted names are followed in the bytecode. A module that is used in any other way goes whole, without what cannot be copied,
and asking for that raises. This reads names, and never what is done with them.

**No import beside the copy.** The prototype also imported each helper on the worker if it could, for what the import does to libraries. That wins one hostile case. But it builds each
table twice, and makes an answer depend on which files a worker sees. Only a module that holds a compiled module of the analyst's is imported, since `physics.set_up()` at its top is the usual way to use f2py.

**Fortran variables.** With compiled code by name alone, a trial call sends `READY = True` without the allocation that it stands for. So the variables that f2py shows are copied, and swapped in
while a call runs. That copies them a few times in each call. A handle that is kept in such a variable, like an FFTW plan, means nothing on a worker, and needs `import_on_workers`.

**Generators are copied.** The prototype refused those of helpers, but not those of scripts. That is a guess about what the analyst wants, and it refuses seeded ones too.

**A name that is defined later is refused.** Looking it up later needs a second copy, whose ties to the first are cut. That was bugs 2142 and 2161.

**Classes.** Each call has its own, since methods read variables too (bug 2141). Objects from other calls are converted on the way in. A state or a result carries its classes on every step,
so there they go without variables of over 1 MiB. Another process that reads such a result cannot call a method that needs the table. The analyst's own process can.

## Large tables

Ten calls read a helper's table of 200 MB, on two workers of 4 GB. The memory is that of the whole cluster, from one run each.

| Design | In one analysis | In ten analyses |
|---|---|---|
| 0.6.0, where each executor builds the table | 413 MiB | 2,220 MiB |
| Once in each program, and a private copy for each call (`4313db79`) | Refused: out of memory | Refused: 6 GB planned |
| Once for the job, and mapped copy-on-write from the store | 793 MiB | 893 MiB |

The wrong guess was that sending a table once would be enough. The kernel counts a private mapping against the executor's limit as if all of it were written, so the limit grows by what is mapped.
Each call still hashes the table, at about 1.4 GB/s. Only NumPy's arrays are shared in this way, and a large dict is in each call's pickle.

A recipe is kept by every worker, in about a twentieth of its memory. So this table is refused in a recipe on those workers, where 0.6.0 took it from a module that they could import.
The refusal names `import_on_workers`.

## What the prototype's cases missed

- Dask calls a function on made-up blocks to learn its type. A memo then held a ramp of one element, and was copied. Trials now run on a throwaway copy.
- Numba pickles its function apart, and merges all copies by an id, so two calls would have shared the first one's constants. A recursive function with a signature did not load.
  A `jitclass`, a stencil and `register_jitable` each keep something in Numba itself, and are made again on the worker.
- A `ctypes` library that has not been used yet pickles without an error, and then does not load.
- `@np.errstate` holds a sentinel of NumPy's, whose copy NumPy does not know. Such objects now go by name. `dataclasses.MISSING` does not, since that reset a state of 0.6.0.
- Options with `self.__dict__ = self` became two dicts.
- A chain of 155 functions exhausted the stack.

Three more fail on the workers with an error, and need `import_on_workers`: quantities of a helper's own Pint registry, a class with a private name in its `__slots__`,
and a class that only a pickled file names.
