# A new keyed rule that fires `below` paged for every customer

**Fixed**, by [the fix for a longer window](longer-window-pages-keys.md).

Found by a tester of the core, on real processes.

**How it showed.** An edit added a `rate()` rule by customer with `below = 4`, which read a new field. Traffic was a steady 5 a second. A second later every customer paged as a partial finding, with a rate of 0.2.
It took another rule in the same file whose window was over 10 minutes, or shorter than the new rule's.

**The cause.** The site took the other rule's panes for this one, and so said `short_log` where it should have said `lacks_field`. The leader took `short_log` on such a rule to be only about silent keys, and judged the total.
So [the earlier fix for a new field](new-field-pages-everyone.md) did not reach it.

**The fix.** A site whose window lacks records for such a rule now says `filling`, on which no leader pages. The cost is that fix's.

**The test.** `a_new_total_by_key_that_reads_a_new_field_is_never_paged_on_before_its_window_is_full` makes that edit at a site, beside a rule of `1h` and beside one of `5s`. It fails without the fix.
The tester's case was run again on real processes at `8b6323e1`, beside a rule of `1h` and beside one of `5s`. Neither paged.
