# An imported alert on a counter of seconds saw only whole seconds

**Fixed** by [the import's redesign](../import-of-vectors.md): every counter counts with its fractions. The rest of this file is about the earlier, partial fix. Found by a tester of the connectors, with the script `imported-alert-on-a-counter-of-seconds`. ff81bee6 has it too.

**How it showed.** Under `node_disk_read_time_seconds_total / node_disk_reads_completed_total > 0.02`, a disk at 0.01 read 0, and then 0.025 and paged, each time the counter passed a whole second. One at 0.04 was SAFE at 0 while Prometheus fired.

**Cause.** A record's weight is whole, so `scrape` holds a fraction back until it makes a whole, and the import read only weights.

**Fix.** While a rule counts lines, each record of a counter also has `__fraction__`, the change of its fractional part. A series that has moved by less than a whole gives a record of the weight 0.
For a counter with the word `seconds` in its name, the import adds `rate(__line__ * __fraction__)` to `rate()`. Weights are as before, so other rules read the same, and with an earlier `scrape` the sum is that of the whole units.

**What was weighed.** Translating every counter so would make every imported rule count lines, and lose `mean` and `min_records`. Skipping such alerts would drop a shape that the guide lists.

**Tests.** `drawn_alerts_on_a_counter_of_seconds_give_the_verdict_of_promtool`, `a_counter_of_seconds_counts_with_its_fractions` and `weights_and_fractions_add_up_to_each_increase`.

**Cost.** Such a rule has one more sum, and makes its sites' scrapers name the series that stand still. It takes a new import to get the fix.

**What is left.** A rule file does not say which counters have fractions, so one of another unit, such as money, still counts in whole units. Each series is then wrong by less than one in a window.
`a_counter_of_another_unit_counts_with_its_fractions` is expected to fail.
