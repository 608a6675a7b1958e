# A piece's tasks run when it arrives

For small pieces in an engine, [one-scan.md](one-scan.md) supersedes this.

A worker gets 16 pieces a step, or hundreds of small ones. Handling each alone costs a wake-up of every executor and a
countdown for every task. Handling them together means doing nothing until the last has come.

| Option | Commit | How it works |
|---|---|---|
| **Each piece** | `afe9730` | The store passes a piece on at once. A task runs when its countdown of inputs reaches zero. |
| One batch | `620520e` | The store holds a step's pieces until all are there, and wakes the executor once. The tasks that need only those pieces run straight through, in an order fixed at loading. Tasks that need state or another worker still count down. |

The method and the noise are as in [second-copy.md](second-copy.md): the main job, ranges of three runs, CPU for one
step. Every answer was right, also after a kill, and the batch passed 300 seeds of the simulator. Each cell has the
piece-by-piece figure first, then the batch's.

| Milliseconds | Tiny: 128 pieces of 4 KiB a worker | S: 16 of 1 MiB | L: 16 of 48 MB |
|---|---|---|---|
| Executors' CPU | 59-69, **37-40** | 76-78, **63-74** | 920-959, 896-970 |
| Stores' CPU | 52-62, 48-55 | 47-50, 45-50 | 374-381, 366-395 |
| Last put to alert, waiting | **2.2-2.4**, 5.9-6.7 | **2.2-2.6**, 3.6-4.2 | 45-92, 85-108 |
| Worst of those | **3.0**, 11 | **5.7**, 10 | 156, 154 |
| Last put to alert, `wait=False` | 12-15, 13-16 | 11, 10-13 | **199-205**, 228-256 |
| Last put to last result, waiting | **3.9-4.2**, 10-11 | **6.2-6.8**, 6.9-9.2 | **171-213**, 229-240 |

Tiny is `--ranks 256 --processes 8 --chunk 4 4 64 --workers 2 --warm 4 --steps 12`. With 4 pieces of 48 MB a worker,
where every put is accepted in time, the waiting alert takes 10-13 ms piece by piece and 21-22 ms in a batch.

Under overload on S, the batch got through 68 to 74 steps a second, and single pieces 68 to 81.

## Choice

Single pieces stay. The batch saves 40% of the executors' CPU on tiny pieces, about 10% on S, and nothing on L. It pays
with the alert's delay, which grows by 1.5 to 2.7 times on S and tiny pieces when puts wait: work that used to overlap
with the other pieces' transfer now starts after the last one.

The batch was expected to raise the top rate, and does not. The likely reason is that a busy executor batches anyway: it
reads all that has arrived before it runs anything, so the saved wake-ups are those of an executor with time to spare.
