# Ranks and their links

The ranks tester, a model, tried the put in C, standing votes, the new tags and reads, the room for a higher priority, and arrays on a device. It used separate processes on four busy cores, and ran most stories once.
Every value and time of a field was compared with NumPy's.

## Found

- [7080](../bugs/7080-polling-a-receipt-takes-five-seconds.md): polling a receipt took 5 s. It is fixed.
- The old case of [bug 130](../bugs/130-receipts-pending-for-good.md) no longer reaches its verdict, in each of six runs, and passes in 0.7.0. The scheduler and both workers are paused for 25 s, and a new scheduler and worker start meanwhile.
  The new cluster now gives the silent workers up, as it is meant to after 16 s, although it has no job. When they wake, the dict and its results are gone, 22 steps stay `pending`, and all later ones are skipped. 0.7.0 went back to the old run. Nothing was changed.

## What held

| Subject | Tried |
|---|---|
| The put in C | Python, C and Fortran ranks in one run. Addresses changed on every step, and layouts at random: both orders, ghost cells, negative strides, unaligned arrays, fields of a struct, and temporaries. There were lists of blocks, static arrays, `every`, staging and checkpoints. The Python ranks counted up to 98% of their puts in C. |
| Standing votes | Jobs of three priorities came and went. Workers were killed, paused and retired, and the scheduler and a rank were paused. Ranks redistributed, held the GIL, put 25 steps at once, and died with pending steps. `wait=True` and waiting for an older receipt were prompt. |
| Damaged links | A preloaded library flipped a bit in 0.4 to 3% of each process' small reads, and in more of the large ones, with pieces of up to 16 MB. No value was wrong. With 10%, which hits most large reads, and a killed worker, results of 0.7 MB and more stood still. They came within a second of the damage's end. |
| Room for a higher priority | With a tight `buffer_bytes`, a higher job with particles got all 110 steps beside a lower one, through two redistributions. |
| Devices | In 29 cases the test device gave the host's results to the bit: Fortran order, stacks, nodal blocks, lists that mix host and device, scalars, six types, ties and NaN. Two ranks with particles and redistributions were right too. These ranks shared a process. |

A put misses the shortcut if its dict's names differ from those of the last put that had the same readers. An unread array with `every=3` thus left only 15% of the puts in C.

## Not tried

A real GPU, Arm, processors without AVX-512, cuts and slow links, steering, restarts, more than six ranks, and the pause of ranks of uneven size.
