# A rack loses power, on separate machines

## The question

With a real network between them, do thousands of ranks keep their bound, and the alert its second, while the scheduler's rack loses power near peak load?
And how near does Tailrace get to plain sockets on such links, and what does `packed` add?

One machine cannot say. With thousands of ranks on its 32 cores, a `put` waits for a core and overruns its bound with no fault at all. Its links are memory copies, and all its processes see the same
folder at once. Stand-ins, the log beside the contact file, racks, joining through the workers, checksums, TLS and the ledger have so far run only there.

## The plan

1. Rehearse on one machine.
2. Use nine machines of four cores for the comparisons with plain sockets and `packed`, and for a small trial of the fault. One of them serves the shared folder.
3. Use 33 such machines for the fault: 2,048 ranks on 16, and 32 workers on 16 in four racks. That is an eighth of the target, with its 64 ranks and two cores for each worker. Repeat the fault three times.

## The answer

The ranks keep their bound, and the alert does not keep its second. In twelve losses of the scheduler's rack every answer was right, the worst `put` took 71 ms, no living worker was evicted, and the alert skipped no step.
But between one and six alerts came late each time. A silence must last 1.5 s before anything moves, so with a step every second one late alert is the least that this design allows.
[The figures of 0.7.0](figures-of-0.7.md#separate-machines) have the measured runs. The planned 33 machines proved enough for 4,096 ranks on 64 workers, so those runs have Halden's count. All of it took 72 core-hours.

## The shared folder

The machines had no shared file system, and their kernel has no NFS client. It has FUSE, so the analyst's machine served MooseFS 3.0.117, which has hard links, and all mounted it with its default caches.
Nothing in Tailrace had to change, and 4,096 ranks joined in 1.8 to 2.7 s. These runs say nothing of NFS, Lustre or GPFS.

## The early runs

Each row is one loss, with a step every second. They are in the order of their running, on the source of about 78f49bda. Those marked "unasked" had 636c5f85 too.

| Ranks, and those on a machine | A step (MB) | The alert's median (s) | Late alerts at the loss | The latest (s) |
|---|---|---|---|---|
| 512, 128 | 435 | 0.44 | 4 | 4.7 |
| 512, 128 | 22 | 0.08 | 1 | 1.7 |
| 2,048, 128 | 1,306 | 0.63 | 5 | 5.4 |
| 2,048, 128, unasked | 1,088 | 0.52 | 4 | 4.9 |
| 2,048, 128 | 1,088 | 0.42 | 3 | 3.8 |
| 2,048, 128, unasked | 1,088 | 0.50 | 3 | 3.5 |
| 256, 16 | 1,088 | 0.05 | 1 | 1.7 |
| 4,096, 256 | 1,088 | 0.40 | 3 | 3.8 |

The lower job skipped 8 of 70 steps in the third run, 2 of 30 in the seventh, and none in the others.

## A wrong guess: the summaries wait for the bulk link

In the first run the new placement was in force 2.5 s after the loss, but the alert came 2.2 s after that, together with the PCA. A rank offers its copies to a new primary on the new bulk link,
and that includes its summaries. We guessed that this link was slow to open amid the other ranks' pieces, and sent the summaries unasked on the control link (636c5f85).
The table shows no gain beyond the spread between runs, so 803a1c51 took it back.

On one machine with a capped link, a paused worker cost the alert only 1.7 to 1.9 s in three runs, and 8.1 s in a fourth, all on a very busy machine. So we have no clean small copy of this delay.
After a seal the workers dial each other again, and the client dials the new coordinator. We now suspect those handshakes, each of which crosses the full queues several times, but did not time them.

## It goes with the number of links

With the same bytes on the same machines, 16 ranks a machine had the alert out eight times as fast as 128 or 256, and the loss cost it no more than on idle links.
A flood showed the same, far more strongly: a median of 0.07 s against 4.3 s. That is [bug 3501](bugs/3501-many-ranks-on-a-slow-link-delay-the-alert.md).

[The limited windows](full-links.md#the-window) should keep a link's queue at 20 ms, but each has a floor of 128 KiB or four segments. These tunnels have segments of 60 kB.
So 128 ranks may have 30 MB under way, which is 0.3 s at 100 MB/s. One machine shows the same, in one run each:

```sh
python -m benchmarks.slow_links --ranks 96 --processes 3 --chunk-bytes 400000 --period 1 --steps 20 --lead 35 \
    --shares 40 40 --ranks-share 1.3 --queue-ms 500 --alert-priority 1
```

| Ranks, with 38 MB in all | Their link (MB/s) | The floors' bytes over that rate (s) | The alert's median (s) |
|---|---|---|---|
| 96 | 50 | 0.25 | 0.24 |
| 12 | 50 | 0.03 | 0.02 |
| 96 | 770 | 0.02 | 0.07 |

By the same sum, the target's 512 ranks on a link of 2.5 GB/s would queue for 27 ms. That is extrapolated.
A lower floor has lost before, against other programs' traffic. The remedy would be for a worker to let only a few of its ranks send at a time. It was not built.

The flood's 930 MB/s is therefore a doubtful measure of the peak, since the flood itself may have lowered it. In the measured runs, at 870 MB/s, the PCA came after 0.4 to 0.7 s of each second.

## Plain sockets

Our first baseline used the machines' default, BBR, where Tailrace asks for Reno. It gave one link 27 MB/s, minutes after Tailrace had carried 109 MB/s from each of those machines. The baseline now uses Reno too.
We did not run the two in turn, so the links' own changes may be the cause.

We also first counted Tailrace's rate between its first result and its last. That can flatter it, since the fast links have sent later steps by the time of the first result. Both now count from the first byte.
A flood of 48 MB pieces analysed only 7 to 14 steps, so the last step's computing and each move of ranks weigh heavily.

On equal, capped links Tailrace reached 92% of the sockets. On the real ones, which differ threefold, it reached 67 to 89% of their whole steps, and 34 to 47% of the links' sum.
The best of those three runs was the one in which no ranks moved. In the others the scheduler took ranks from workers that it found slow. Each worker's ranks lay on one machine,
so the slow end may have been the sender's, which no move can help. We did not test that.
With 4,096 ranks, sockets carried 740 MB/s in whole steps and 1,960 as the links' sum, and Tailrace 930.

## Not answered

- Halden's full rate. At the 16 ranks and one worker a machine that just kept up with `packed`, it needs 512 machines.
- Ranks with a process and a core each. Here 64 shared both, and the pieces were at most 1 MB.
- Large states. The analyses' states were tiny, so a failover moved little but pieces.
