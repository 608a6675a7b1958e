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
| The same, and the store lends out 40 MiB less while it runs | 95, 89, 95 and 86%, but later 100 and 105%, whenever the sampler saw a compile. The translator then had 63 to 68 MB. |
| The library's mapping cut into small parts, so that a fault maps fewer neighbours | A compile maps 16 MB with parts of 4 kB, and 25 with 16 kB, in place of 42. Cutting takes 160 or 35 ms. |
| **A thread that unmaps the file whenever a compile has added 8 MB** | 88 to 99% in seven runs, and 103% in one, with an idle translator. Looking every 0.2 ms made a compile three to eight times slower on a busy machine, so it looks every ms. |
| **The store also gives idle buffers back when a loan does not fit beside them** | 93, 86, 83, 85, 86 and 86%. A loan that is alone is always granted, and had eaten the helper's room while 60 MB of buffers lay idle. |

My wrong guess was that a short life alone would do. A limit is passed at the peak, and the translator takes about 22 MB of its own. The plan's room for a helper process covers that and 18 MB of the file.
For a few ms it can still map 35 MB, as it loads LLVM or if its thread gets no core. Those are clean pages, which the kernel can take back, and which all workers of a machine share.

A rank does not use a translator. It may not fork under MPI, its processor may differ from the workers', and machine code should not come into a simulation from the network.

## The linker

An executor maps an ELF object with 90 lines of Python, which know the ten relocations that LLVM's small code model makes on x86-64 and Arm. Ranks use it too, so LLVM's own JIT is gone.
For 36 objects for three Arm processors, its image equalled that of GNU `ld` byte for byte. No Arm processor ran them.

An engine only orders the code of a pass, and goes on with its other pipelines. A kernel that stores its values is still waited for.

If the translator dies or cannot start, the executor that waits compiles for itself.
