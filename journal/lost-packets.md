# The cost of a lost packet

TCP repairs most losses within a round trip. But when a retransmission or the last acknowledgement of a small window is lost, only its timeout helps, and Linux never sets that below 200 ms.
A piece of 48 MB is 33,000 packets, so at 1% loss it meets many such waits.

Since Linux 6.15 a socket can lower that floor. Links that send large payloads now set it to 12 ms, which every kernel's clock allows. Above the floor the timeout still follows the measured round trip.

These are single runs of 25 steps of 5 s, with four pieces of 48 MB, and every machine dropping packets of 1,500 bytes.

| Loss | Before: skipped, and the worst delay of a result | After |
|---|---|---|
| 1% | 0, 9.8 s | 0, 3.5 s |
| 2% | 15, 44.7 s | 0, 11.4 s |

Version 0.6.0 skipped a quarter of the steps at 1%. That had already gone before this change, though results were two steps late.

Links that carry only small messages keep the kernel's floor. TCP repeats a heartbeat six times at even intervals and then backs off. From 12 ms it would be backing off before a cut of one second had healed, and that cut would move work.
On older kernels only root can lower the floor, for a whole route.
