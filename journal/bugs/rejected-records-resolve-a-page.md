# A site that rejected every record resolved its page

**Fixed.** Found by the outside review of ff81bee6 in the documents, and shown by a tester of the connectors with `rejected_records_resolve_a_page`.

**How it showed.** In an incident, a log's format gained a variable, so every line was rejected. A window later the rule was SAFE and its page resolved. Bodies that got 415 did the same.

**Cause.** Late and refused input was a gap, and malformed input was only counted.

**Fix.** Once most of 10 s of input is rejected, and at least 30 records over a second, the site's rules have a growing gap and say `input_blocked`. It lasts through restarts, until at most 40% are rejected or nothing has come for five minutes. The site stays ready, since it takes good records.

That gap at first began only once the site was blind, some 6 s late. By then a total, a window of 3 s and a key with a record a second had each drained and resolved its page, on real processes.
So it now begins with the first tick in which most records are rejected, as for late records. It holds pages from then on, and grows once the site is blind.

**What was weighed.** A reason of its own would be clearer, but a coordinator of ff81bee6 closes a link on a cause that it does not know.

**Tests.** `a_site_that_rejects_most_records_is_blind_through_silence_and_a_restart_until_it_takes_them`, `rejected_records_are_a_gap_from_the_first_of_them_and_stay_one` and `one_bad_batch_or_a_minority_of_bad_records_blinds_no_site`.

**Cost.** A log in which most lines are not requests, as a container's may be, keeps its site's rules from being SAFE. A minority of rejected records still only opens a ticket, unless [the good batches are rare](strays-beside-rare-batches-blind-a-site.md).
If requests stop and only such lines go on, that is a gap too, so the page of a `below` total may wait as it does for any refused input.

**What failed.** Any run of such ticks was at first a gap, so stray lines between a good shipper's batches held a page for ever. A tester of the fixes showed that with `stray_bad_lines_hold_a_page_for_ever`.
A run now counts only if its records come at least half as fast as the good ones did: `stray_lines_between_the_batches_of_a_good_shipper_are_no_gap`.

`a_log_in_which_most_lines_have_never_been_records_blinds_no_site` showed what was left, and was expected to fail.

**The later fix.** [Sources now say what they cover](../sources.md). Rejected lines count by weight, and their gap has their size. Lines that are no records look like requests in a new format, so they must be filtered out before they are shipped, and that test is dropped.
