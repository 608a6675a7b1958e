# The tail, and how far fast machines run ahead

## The questions

One machine has no slow links that change from step to step, so only separate machines can answer these.

1. What do plain sockets carry when they take turns with Tailrace, with a barrier after each step and with none?
2. In a flood, do fast machines wait for slow ones, and what keeps them from running ahead? What does a longer window gain?
3. Which control of the links carries most in a flood, with and without added delay, and keeps the alert within its second?
4. After the changes, where does a step's time go at full size, and how long does an epoch take there?

A developer, a model, borrowed 16 machines for the first three, for 76 core-hours, and 256 once for the last, for 419. [where-the-time-goes.md](where-the-time-goes.md#again-with-sockets-in-turn) has the full size.
All were AMD EPYC virtual machines on shared hosts, whose links are tunnels that use their own cores.

**Nothing was built.** A longer window gains nothing on these links, and the last machine is a sender, which no standby can relieve.

## What holds a fast machine back

A step is analysed whole or not at all, so every rank needs a buffer for it. A rank has four, and keeps one for the derivative's lag. So the main job's **window** is three steps (`scheduler/flow/windows.py`).
The ledger reserves three steps too, and lends more from spare memory. Grants hold nobody back: a worker that has its share of one step takes the next at once.

A fast machine therefore runs up to three steps ahead of the slowest, and then waits. The *slowest* rank would need more buffers for it to go further, since it alone has its unsent steps.
Copying the fast ranks' steps to the standbys would free their buffers, but not that one's. So the window is the planned memory, and `buffer_bytes` already sets it.

## What a longer window gains

On 16 machines, 256 ranks of 16 MB offered 4.1 GB every second to 0.8.0. The runs took turns, and each figure is one run.

| | Analysed, MB/s | The time in which a worker machine's link moved: the mean, and the busiest |
|---|---|---|
| 4 buffers, the default | 1,495, 1,928, 2,302 | 66 and 94%, 80 and 100%, 77 and 84% |
| 5 buffers | 2,388 | 82 and 100% |
| 12 buffers | 1,896, 1,976, 1,360† | 90 and 100%, 86 and 100%, 87 and 100% |
| Sockets with a barrier, by the median of seven steps | 1,950 | |
| Sockets that stream, by whole steps: 32 connections a machine, 4, and 4 with BBR | 1,572, 1,369, 1,846 | |

† The script ended this run while it still had seven steps to analyse, so the checker calls *Saved* and *Whole* broken. Its results had come every 3 s until then, and it had moved ranks three times.

With 12 buffers the fast links move for longer, and no more steps are finished. But each run meets other slow machines, and that hides any difference under a third.
So `python -m benchmarks.machines.windows` replays every window on the *same* links. It takes each link's rate at each moment from sockets that stream without a pause.

| MB/s of whole steps | 8 links, for 120 s | 128 links, for 150 s |
|---|---|---|
| All links together, which is what following the mean link would give | 2,913 | 29,498 |
| One link: the slowest, and the median | 181, 399 | 55, 231 |
| A window of 1, which is a barrier | 1,182 | 5,708 |
| 2 | 1,447 | 7,024 |
| **3, today's** | **1,454** | **7,024** |
| Unlimited | 1,454 | 7,024 |

**The wrong guess was that another machine is last in each step.** That had held in three steps 35 s apart. Here a slow machine stayed slow for minutes.
At full size the slowest link carried 54, 54, 55, 53 and 56 MB/s in five half minutes. On 16 machines, one machine of workers lost about 1.6 of its 4 cores to its host for most of an hour.
No window evens that out, since a whole step needs that machine's share. A window would help where the slowness moves on within a few steps, and these machines did not show that.
The replay keeps all links busy, which a flood does not, so its slow machines may be slower than a flood's.

## What stands in the way

- **A slow sender alone has its bytes.** It was last in all five steps at full size, while its receiver had cores to spare. So sending a slow receiver's pieces to its standby would have gained nothing there, and was not modelled.
- **A slow receiver is relieved by the balance,** after 9 to 17 s in the five runs that were looked at. That is half of a flood of 24 s, and the moved ranks then send their open steps again.
- **Following the mean link means analysing steps without some ranks.** That would be a wrong answer.

## The controls of the links

[one-control.md](one-control.md#on-separate-machines) has these floods: 2,048 ranks offered 2.6 GB/s for 24 steps, beside an alert of a higher priority. The checker found every promise kept in them, with waits for a core excused.

Its sockets are counted by whole steps. That flatters Tailrace, since a few of a slow link's 16 connections starve. The stricter limit is eight times the slowest link's rate, which was 1,500 to 1,550 MB/s in all four runs of sockets.
**Beside that limit, the chosen control carried 92% with no delay and 77% with it, and 0.8.0 carried 87% and 79%.** The goal was 90%. 0.7.0 had 91% and 103%, with half of its alerts late.
With the delay, a version that gave all ranks equal shares on a long path carried 1,083, 1,114 and 992. With none it carried 1,430 and 1,526, beside 0.8.0's 1,315.

## The scripts' own mistakes

- The first sockets had one connection for each of 256 ranks. Some starved for over 10 s, so they finished 14 steps with Reno and 7 with BBR, and were no limit at all.
- 0.7.0's first flood had its job submitted after the first puts, so the checker calls *Saved* broken there. It is left out.
- In six floods one machine began 10 s late, though before the first step. They are the chosen control's two with no delay, the two with a doubled budget, 0.8.0's 1,255, and the 1,759 of whole bodies.
- At full size, the analyst's logs of the two runs with kills were too large to fetch, and the machines were given back before that was seen.
