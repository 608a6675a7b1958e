# Arrays on a GPU: a plan, with nothing built or measured

Seven requests for a GPU in eighty minutes got none. [The probe](gpu-drain.py) has therefore never run. It times a solver's loss under each way of getting a block to the host, in CuPy, PyTorch and JAX.

The plan that it is to test:

- `put` only queues copies of the contracted boxes on the caller's own stream. The caller may then overwrite its array, and waits for nothing.
- A thread of its own drains those copies on another stream. The bridge's loop must not, since the solver's queue may be seconds long. The array API has no streams, so each library needs a few lines.
- An alert's summary is exact in any order, so the device can make it.
- A sum is not. Its elements go to the host, whose kernels give the workers' bits.
