# The tester `borders`: recent fixes to redistribution and memory

I read the entries of 5566, 5302, 4111, 5564, 5621, 5601 to 5603, 5606, 5405, 5406, 5527, 5528, 3528, 5691 to 5693 and 3522, and the changes of all but 5405, 5406 and 3522. I compared real processes of the newest code with f548b603 and b4ebbfcf.

## Finds

5751, 5753, 5756, 5757 and 5759 are regressions from f548b603. 5758 is one from b4ebbfcf. 5752 and 5754 are what is left of 5564 and 5302. 5755 shows that 4127 was never fixed.

## What held

- Ten states behind lags and windows went on through an upgrade from each of the two commits. They had contractions, transforms, an SVD, a large `isin`, a map's dict and values of single blocks.
- Eight analyses were right after a failed leg, in four runs: with a killed scheduler, a killed worker, all workers retiring, and a restart from a checkpoint in that leg.
- Of 35 scans and lags through three redistributions, 28 went on or began anew properly, or only warmed up once more than needed. Three gave 5753 and 5754. Four mixed decompositions: a block that is picked inside the function, which 5302 admits, and a `map_blocks` that keeps its shape.
- In 12 of 13 endings of streams and jobs, retiring workers left within 30 s. They stay if a living reader has read the last step but has not asked for another, and say that steps are yet to be read. The entry of 5606 has that as its cost.
- Over 41 legs with a killed scheduler and retiring workers, each of 41 captures was readable and right, or listed as dropped. A running sum was exact.
- In three runs, a lower job's captures of 10 to 14 legs cost a higher alert no step after an uneven redistribution. Only one run certainly filled the memory.
- Sums and quantiles of twice selected particles equalled NumPy's on seven tables, from five rows up to six million.
- The case of 5528 passed once.

## Leads

- `np.fft.fft2(u, s=(64, 8192))` on 8,192 by 64 is now planned at 14.4 GB in place of 1.87 GB. I did not run it.
- A recipe whose module copies a file into the environment at its import took up an edit in the next leg, with a reason. I saw that once.
- I ran nothing for 5405, 5406, 3522 and 3528, nor the idle client of 5602, nor any lead of LEADS.md.
