# C and Fortran ranks embed the Python bridge

A second bridge in C would mean a second copy of the voting and retry protocol, outside the simulator
that tests the first. So the library wraps the Python one. That leaves three problems: finding the right
Python, calling it cheaply, and keeping it from disturbing its host.

## Finding Python

| Option | Verdict |
|---|---|
| A shared library in the wheel | Not built. A wheel does not know where it will be installed, so the library would have to guess its environment from its own path, and an editable install has none to find. |
| Link the host to `libpython` with a run path | Tried on a C++ program and conda's Python 3.13: `ldd` showed the host taking `libgcc_s` from conda. A `libmpi` there would be found the same way. A missing environment also stops the host in the loader. |
| A static library, compiled by `tailrace config`, that opens `libpython` by its full path | Chosen. It builds once, in 0.8 s, and whoever needs it has a compiler. A missing environment is an error code. |

`sysconfig` misleads: conda's Python reports `Py_ENABLE_SHARED` 0 and names `libpython3.13.a`, yet ships
the shared library. The name is therefore made from `LIBDIR` and `LDVERSION`, which held for pyenv,
Debian and conda. An isolated interpreter ignores `PYTHONPATH`, which module systems and
`pip install --target` rely on, so its value at link time is compiled in.

## Calling it

The C functions call `ctypes` callbacks, which take the GIL and release it. All argument handling is then
Python, and the C has no reference counts. The worry was the cost. In two runs of
`benchmarks.languages`, a 4 KiB put without waiting took 24 and 44 µs longer from C than from Python, and
33 and 65 µs longer from Fortran. At 48 MB the languages changed places between the runs. That is the most
that a version on the C API could save, so none was written.

## Leaving the host alone

Each guard in the C was removed in turn, and `tests/cluster/native/host.c` was run again.

| Guard removed | What happened |
|---|---|
| Restoring the SIGINT handler | Python took SIGINT. An isolated interpreter installs no handlers, but importing `signal` does. |
| The default floating-point environment | Nothing, with traps on division by zero, invalid, overflow and underflow. The guess that importing NumPy would trap was wrong, and the test proved nothing. With the inexact trap on as well, the host dies without the guard, so the test enables it. |
| Blocking signals during open | Nothing, since the bridge's thread blocks them itself. The guard stays for the moments before it does, and while Python holds SIGINT. |

NumPy's BLAS was the largest cost. On 32 cores, `import numpy` and a pause of 0.3 s used 3.7 s of CPU on
32 threads, which spin before they sleep. With `OPENBLAS_NUM_THREADS=1` they used 0.074 s on one (five runs
each). Every rank on a node would pay that, so the variable is set for the import and then put back.

## Exit and fork

A Fortran program that ended without `tailrace_close` left an `aborted` run 5 s later, and could not deliver its pending
steps. The library now closes open bridges from C's `atexit`, since the embedded interpreter is never finalized and so
never runs Python's handlers.

glibc's `on_exit` would give the exit status, so that only a clean end closed the bridge. It was not used: a code that
stops because its fields blew up has just put the steps that matter most, and an `on_exit` handler outlives a plug-in
that is unloaded. The handler stands back in a forked child, while a call is under way (a signal handler may have called
`exit`), and once a host has finalized its own Python.

## A child that outlives its rank

A rank's death is known from its links closing, and a forked child holds them open. Python's `os.register_at_fork` closed
them in the child, and we took that to cover every host. It does not: a C host's `fork` runs none of Python's handlers. A C
rank that forked a checkpoint writer and then crashed was still `running` 15 s later.

| Option | Consequence |
|---|---|
| Call `PyOS_AfterFork_Child` from the C library. | The host's `fork` would have to take the GIL first, and so wait for the bridge's thread. Extensions that fork inside a Python rank stay uncovered. |
| One `pthread_atfork` handler, in the native sender. | Chosen. It serves every host, and replaces the Python handler. The same run is now aborted after 5 s, which is the rank's timeout. |

The handler knows each socket by its number and its inode. So nothing has to be unregistered, and a number that the host has
since used for a file of its own is left alone. The event loop shows us a socket only once it is connected, so a lifeline that
was connecting during a fork is dropped before its handshake and dialled again. A raw `clone` runs no handler, and is not covered.

We also tried making and marking each socket under the lock that a fork waits for, which needs no second dial. It gained nothing:
a C rank that forked without a pause had 40 of 40 steps accepted either way. But three tests failed, two of them because the forked child
crashed, since uvloop's `sock_connect` starts libuv's pool of threads, and the child's exit waits for threads that it does not have.
That showed an older fault. uvloop's `getaddrinfo` starts the same pool for any host name, and the tests had only dialled numbers.
So we dropped that attempt, and look names up in a thread that ends with the look-up.
