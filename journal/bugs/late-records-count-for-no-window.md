# A late record counts for no rule, even inside its window

**Open.** Found by the outside review of ff81bee6, in the documents.

**How it shows.** With `max_age = "30s"`, an outage of ten minutes leaves nine and a half out of a window of an hour. A ticket says so, and the site's rules are not SAFE while most of its records are late.

**Cause.** A record counts in the tick in which it arrives, for every rule alike.

**What was weighed.** No code was changed. Counting it in that tick for the longer windows alone would keep it for too long: a total would later hold 69 minutes of traffic in an hour, and page.
Counting it until its own time leaves the window gives a batch several ticks. A cut names one stretch of positions for each site, and audits, fills, checkpoints and the keyed queues all rest on that.
It would also change the documented rule that a record older than `max_age` counts for nothing, by which a shipper reads `late` in its answer. No test shows it.
