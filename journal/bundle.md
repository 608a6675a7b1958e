# A bundle for the start of C and Fortran ranks

A C rank embeds Python, and made about 1,800 look-ups in an environment that all nodes share. At 16,384 ranks that is 30 million requests to one metadata server.

| Option | Verdict |
|---|---|
| A zip of the modules, on the shared file system | Not built. It cannot hold the 56 shared libraries, and every rank would still read it from there. |
| A copy of the whole environment on each node | Not built. It has Dask and all else that only workers need. |
| Only the files that a rank is seen to load | Not built. A module or a BLAS kernel that is loaded later, or only on another processor, would be missing. |
| Those files in a mirror of the folders, with links to all others | Chosen. Libraries find each other by their relative run paths, and whatever is not copied is still found. |

With pyenv's Python 3.11 the archive has 109 MB. Under `strace -e trace=%file`, `tests/cluster/native/host.c` named a path in the environment 2,979 times without it, and
31 times with it. Three of those follow the links to the interpreter. The others that we read are the loader's search for system libraries along the absolute run path that
pyenv compiles in, which only rewriting the libraries would end. A rank also opens the contact file and the list of workers.

No parallel file system was at hand, so the time that this saves is not measured.

A rank that finds no bundle of its own environment loads the environment itself. An error would break a program that was linked in another environment than the batch script's.
