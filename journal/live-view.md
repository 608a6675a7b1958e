# How results reach a browser

Viewers must cost the cluster nothing, a reload must lose nothing, and a control room's page stays open for days.

## One reader, and pages that poll

One `Monitor` reads each analysis once and keeps a board of bounded size. The page, `/metrics` and the demo's terminal
all read that board. A page asks four times a second for the states, and separately for the plots of each card that has
changed and is in sight. So a large picture on a slow link does not hold up the banner.

Pushing over a WebSocket would save up to 250 ms, and was not built. It needs a queue and a policy for each slow viewer,
a way to resume, and another place for the token, since a browser's WebSocket and EventSource cannot set a header. With
polling, a slow page just asks less often, and a reload needs nothing special. The token travels in a header and
not in a cookie, because a browser sends cookies to every port of a host, and login nodes are shared.

Polling has a cost that the first version missed: a page whose server has stopped goes on sending its token to that port,
which any user of the node can then take. So the page keeps only a token derived for viewing, which cannot run code.

## Values are cut down on the server

| A float64 picture | Numbers as JSON | One byte for each pixel, every nth cell | The values' own bytes, each block's extreme |
|---|---|---|---|
| 128 x 128 | 322 kB, 1.1 ms | 22 kB, 0.24 ms | 178 kB, 0.25 ms |
| 2048 x 2048 | 82 MB, 381 ms | 87 kB, 4.2 ms | 705 kB, 79 ms |

Each time is the median of five calls of `msgspec.json.encode`, on `tolist()` and on `plots.draw`, on a shared Xeon
machine. The second way was the dashboard's until commit 1bc91c9. Taking every nth cell dropped the one cell that had fired
an alert, and a byte cannot give a value on hover, a logarithmic scale or a CSV file. The third way costs eight times the
bytes, which at one step in 5 s is 1 Mbit/s for each large picture in sight.

Keeping extremes on the server is not enough: a 512-row picture in a 230-pixel tile would lose cells again in the browser's
scaling. So the page maps cells to pixels itself, by the same rule.

uPlot is given shares from 0 to 1, and the page finds the ticks. An earlier version scaled the data by a power of ten, which
coped with 1e300 but not with a drift of 1e9 on 1e19.

## A skipped step leaves no gap in a series

It did at first. Under overload the accepted steps are evenly spaced and none has a neighbour, so every series went blank
just when somebody would look at it. The strip shows the skips instead.

## Alerts are listed as stretches

The demo's alert fires on 43 steps in a row, so a row for each step would push every other alert off the list. The first
version of a stretch showed its last step. A screenshot showed why that is useless: the last step of a burst is always
just above the level, and the list read 10.01, 10.54, 10.28, 10.1, 10.14 for bursts that reached up to 12. The second version
showed the step with the most cells, because a value alone does not say whether `above` or `below` fired. That was not the
peak in 5 of 11 rows (11.27 for a true 12.18). An `Alert` now says how far its peak exceeds the level, and the largest wins.
