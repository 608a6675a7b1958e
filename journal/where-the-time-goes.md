# Where the time goes at full size

## The questions

One machine cannot hold Halden's step of 197 GB, and its links are memory copies. So only separate machines can answer these.

1. With 4,096 ranks of 48 MB and 256 workers, how long does a step of the main job take, beside what plain sockets need between the same machines?
2. When have half, 90% and all of the machines finished each phase, what do they do until then, and why are the last ones last?
3. What breaks when a step comes every 5 s, which those links cannot carry?
4. Does a job of moments and an alert, which the ranks sum, keep Halden's pace at that size?
5. Do the repaired [grants](grants-on-real-links.md) give the bytes back on real links, without late alerts?

## The plan

Sixteen machines first rehearse each run, and answer the last question. The others need 256 machines, which is the fewest whose memory holds the ranks' buffers and the workers' steps with a link for every two workers.
