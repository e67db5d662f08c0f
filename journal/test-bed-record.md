# What a test-bed host writes down

**The problem.** The oracle needs every acknowledged batch's sums, from 200 machines, over 20 minutes. Collecting
the results had to stay under 250 KiB a host, and a host had to survive a power loss without forgetting an
acknowledgement: a forgotten one would hide exactly the bug that a power loss is there to find.

| Option | For four sites and 20 minutes | |
|---|---|---|
| each batch's 37 sums | 48,000 batches × about 100 B = 5 MB | estimated, not built |
| the host's total for each tick | 12,000 × about 45 B = 540 KB, and no cut that leaves a site out can be judged | estimated, not built |
| JSON lines, compressed each second | loses the last second to a kill, which is the second that matters | not built |
| **acknowledgements only; the report regenerates the sums** | 3 B a batch | chosen |

Measured in a rehearsal of 65 s with four sites: 9,441 bytes for 2,600 batches and all the readings.

**What it needed.** The generator first drew a tick's sums and its records separately, so the report would have had
to regenerate 1.4 × 10¹¹ records. It now draws counts once, and both the records and the sums follow from those.

**What it risks.** The report trusts that it regenerates what was sent, and floating point could differ between
processors. So every 256th batch carries a digest of the sums of the records that were really sent, and the report
refuses to judge if one differs.

**Resuming.** A batch is one tick, and its key is the run's start and that tick. So a host that comes back sends the
same bytes under the same key. On one machine, `bench` lets a late feed join ticks, as a shipper would; that is off
here, because the first attempt's extent would be unknown after a crash.

**The coordinators' message counts are kept by an observer**, since the fault that matters most is the loss of the
leader's machine, record and all.
