# Engines and the shared scan

The engine tester, a model, ran real local clusters on four busy cores, and compared the values with NumPy.

## Found

- [6760](../bugs/6760-a-single-element-is-read-before-it-lands.md): a head start read a single element before it had landed, which gave wrong `ok` results. It is fixed.
- [6761](../bugs/6761-compiling-executors-pass-the-planned-limit.md): many executors that compile pass the planned limit. It has since been fixed.

## What held

| Story | Outcome |
|---|---|
| 20 expressions on pieces over 16 MiB, with flips, rolls, transposes, broadcasts, scalars and a static metric, in both orders | All were right but for 6760. |
| 19 jobs, most of them on a time average, with killed engines, a killed worker, jobs that come and go, and a redistribution; float32 in C order and complex64 in Fortran order | All were right. In float32 the bits up to the redistribution were compared with a quiet run's, and were equal. |
| A recipe with an average, lags and a PCA on 18 MB pieces, through a restart, while executors were killed or stopped in mid-step | Four runs had the bits of a quiet one. Two of them also lost a worker. |
| 40 steps of 20 MB pieces behind the proxy that flips bits, with 398 damaged frames | All were right. |
| A job that overruns its deadline, or runs out of memory, beside light ones | Only its own steps failed. Its first step delayed the neighbours by up to 3.8 s, which is a known issue. |
| About 180 short-lived jobs through one engine | It grew by 7 MB. |

## Seen on 0.7.0 too, and not followed up

- A sort of an outer product, with temporaries of 512 MiB, failed about every other step with `MemoryError`. The limit was 4,500 MB, and the refusal at a lower one had named 4,030.
- At the planned limit of 6761's story, the second `tailrace submit` waited for about a minute while the ranks put nothing.

## Not tried

Particles, streams, peeks, packed arrays, C and Fortran ranks, states of old releases, and the timing of priorities under overload.
By reading, a deadline does not count a head start's time, so such a step could be `ok` although it overran.
