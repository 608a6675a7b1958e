# When a promised step gets its buffer

## The problem

On shape S with four steps a second, the ranks took 1.9 GB, where 0.6.0 took 0.8. Offers had come to reach 6.5 s ahead, and not 2, so that a change of scheduler skips nothing.
Each vote held a touched buffer, so a rank had 26 of them that no step used yet.

## The options

| Option | Outcome |
|---|---|
| Offers reach less far | Rejected. A takeover would skip steps again. |
| A distant step gets untouched memory, and is reserved again when it is near | Not built. A burst of puts would touch that memory while the pool's buffers lay idle, which could exceed `buffer_bytes`. |
| A distant step takes a buffer only if one is idle | Not built. The near steps would then find none, and the pool would creep up to its old size. |
| **A vote takes only a slot, and the buffer comes when the step is near** | Chosen for pieces under 4 MiB. If a burst outruns the background thread, `put` takes a buffer from the pool, or allocates one. |

A larger piece still has its buffer before the vote, since fresh pages for it could take longer than `put_timeout`. By default it has at most eight slots anyway.

## What we measured

All runs were on a 32-core AMD EPYC virtual machine. The last column is from 32 ranks with steps of 0.24 s.

| | The memory of 64 ranks, MB | The most CPU that a rank's threads took in one step, ms |
|---|---|---|
| 0.6.0 | 859 | 3.4 to 5.5 |
| Eight steps are near, and the pool grows by four (`80b66155`) | 845 | 69, 75 |
| **Four are near, eight buffers are there from the start, and the pool grows by one** (`202c7361`) | 586 | 3.1, 3.5 |

**The first version moved the allocation to the worst moment.** A quick run used to take all its buffers as it began. Now it took them during its first backlog,
in batches of huge pages that cost up to 75 ms each on this machine. The rank sent nothing meanwhile, so the backlog grew. [Small steps](small-steps.md#a-backlog-feeds-itself) has those figures.

## What it costs

A backlog's buffers have small pages, into which a cold copy takes about a quarter longer. They stay in the pool.
The first backlog still pays for them: with 32 ranks on six cores, one step of 20 ms took 45 to 50.

## Later: `wait_for_analysis` waits for the buffer

On a busy machine `test_put_never_waits_for_fresh_memory` failed in every run, with 781 page faults in a put. A step could be admitted before the background thread had made its buffer, so `wait_for_analysis` returned, and `put` allocated 3 MB.
It now also waits for the next step's buffer. The test then passed 6 of 6 times, while `e4abf3c4` failed 2 of 2 beside it.
