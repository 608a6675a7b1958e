# How results reach a browser

Viewers must cost the cluster nothing, a reload must lose nothing, and a control room's page stays open for days.

## One reader, and pages that poll

One `Monitor` reads each analysis once and keeps a board of bounded size. The page, `/metrics` and the demo's terminal
all read that board. A page asks four times a second for the panels that changed since its last version.

Pushing over a WebSocket would save up to 250 ms, and was not built. It needs a queue and a policy for each slow viewer,
a way to resume, and another place for the token, since a browser's WebSocket and EventSource cannot set a header. With
polling, a slow page just asks less often, and a reload is a request for version 0. The token travels in a header and
not in a cookie, because a browser sends cookies to every port of a host, and login nodes are shared.

Polling has a cost that the first version missed: a page whose server has stopped goes on sending its token to that port,
which any user of the node can then take. So the page keeps only a token derived for viewing, which cannot run code.

## Values are cut down on the server

| A float64 picture | Numbers as JSON | One byte for each pixel, 256 x 256 at most |
|---|---|---|
| 128 x 128 | 322 kB, 1.1 ms | 22 kB, 0.24 ms |
| 2048 x 2048 | 82 MB, 381 ms | 87 kB, 4.2 ms |

Each time is the median of five calls of `msgspec.json.encode`, on `tolist()` and on `plots.draw`, on a shared Xeon
machine. The price is that the page cannot show a pixel's exact value; `watch --json` can.

## A skipped step leaves no gap in a series

It did at first. Under overload the accepted steps are evenly spaced and none has a neighbour, so every series went blank
just when somebody would look at it. The strip shows the skips instead.

## Alerts are listed as episodes

The demo's alert fires on 43 steps in a row, so a row for each step would push every other alert off the list. The first
version of an episode showed its last step. A screenshot showed why that is useless: the last step of a burst is always
just above the level, and the list read 10.01, 10.54, 10.28, 10.1, 10.14 for bursts that reached up to 12. A finished episode
now shows its step with the most cells, which means the same for `above` and for `below`.
