# Some pages still open or end while the data stand still

**Open.** Found by the simulator's `--still`, in about one fresh seed of 50 at `d254b763`. [It was one in four](still-data.md) when that sweep was written.

**How it shows.** These seeds were sorted by the faults around the wrong page. None has been shrunk, traced, or shown on real processes, and no fix has been tried.

| Around it | Seeds |
|---|---|
| A site goes on maintenance within seconds of its return, and a page ends | 6300401046, 6300401097, 6300403016, 6300403033 |
| A site restarts as its maintenance ends, and a low total's page ends | 6300401067, 6300402028, 6300403022 |
| A site returns just before another absence, or during one, and a calm key pages | 6300402027, 6300403060, 6300403069 |
| A calm key pages 16 s into an absence | 6300400007 |

Seeds 6300420049 and 6300420081 end the page of a rule without keys, and were not sorted.

**Tests.** The plans `6300403033-still`, `6300401067-still` and `6300402027-still` are expected to fail.
