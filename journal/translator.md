# Where LLVM runs

## The problem

Workers passed the limit that `plan` names once they compiled kernels ([6761](bugs/6761-compiling-executors-pass-the-planned-limit.md)). Loading LLVM takes 11 MB of relocated tables,
and a compile maps 66 MiB of its file. Seed 5 of `test_least_memory.py` showed it only at times, since a file's pages are divided among all processes of the machine that map it.
The figures below come from a private copy of the library, which is the worst case.

## Options

| Option | Result |
|---|---|
| [Count it in the plan](copied-bytes.patch) | 80 MiB more for each worker, and 4 for each analysis. The issue forbids that. |
| Compile at submit | Not built. Code depends on the pieces' order in memory, which shows only when they come, and on each worker's processor. |
| Unmap the file's pages after each compile | A process keeps 2 MB of the file in place of 66. The copied pages stay in each executor. **Ranks do this.** |
| A process for each compile | Not built. Each would pay 50 ms for loading LLVM, and 60 executors would start 60 at once. |
| One *translator* for each worker, which ends after an idle second | Seed 5 took 100, 101 and 103% of its limit. Each restart and each new executor compiled again, so the translator was there when the store was full. |
| The same with 0.3 s, and code that is left to the next translator | 83, 92, 89 and 98%. |
| **The same, and the store lends out 40 MiB less while it runs** | 95, 89, 95 and 86%. |

My wrong guess was that a short life alone would do. A limit is passed at the peak, and the translator takes about 22 MB of its own, and 40 MB of the file during each compile's 15 to 70 ms.
The plan's room for a helper process covers the former. The latter are clean pages, which the kernel can take back, and which all workers of a machine share.

A rank does not use a translator. It may not fork under MPI, its processor may differ from the workers', and machine code should not come into a simulation from the network.

## The linker

An executor maps an ELF object with 90 lines of Python, which know the ten relocations that LLVM's small code model makes on x86-64 and Arm. Ranks use it too, so LLVM's own JIT is gone.
For 36 objects for three Arm processors, its image equalled that of GNU `ld` byte for byte. No Arm processor ran them.

If the translator dies or cannot start, the executor that waits compiles for itself.
