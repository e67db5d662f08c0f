# Under `?key=body`, a retry that was compressed anew counted twice

**Fixed.** What was left needed a rollback, and [those are no longer supported](../one-wire-version.md). The test that stood for an earlier release is replaced by
`a_running_fleet_is_upgraded_with_no_record_change_or_page_lost`, in which the real last release takes a gzipped batch, and this one gets its retry with another time in the header.
The look-up under the old key stays, since a log of the first format holds such keys.

## Before that

**It was open** for a retry across a rollback, which came with the fix. The case that was found is fixed.

Found by a tester of the clients and connectors, on real processes.

**How it showed.** A shipper lost an answer, and sent the batch again. The site took 200 records for 100, and the rule paged falsely. OpenTelemetry's Python exporter 1.27.0 does that, since it compresses each attempt anew.

**The cause.** The key was a hash of the compressed bytes, and a gzip header says in which second it was made.

**The fix.** That time is left out of the hash. Hashing the inflated body was not chosen: it would change every key across an upgrade, and a repeat must get its first answer even if it cannot be inflated within the limits.

**What it cost.** Two batches that differ only in that time now count once, as they always did without gzip. The guide already asks for a time or a request id in each record.
A tester of the fix showed that a retry across the site's upgrade then counted twice, so a batch with such a time is first looked up under its old key. That waits for the log's writer once more, which took the median answer from 6.2 to 7.8 ms in one run.
Across a rollback it does count twice, since the earlier release looks only for the old key. Bodies without a time in the header keep their keys.

**The tests.** `a_retry_that_is_keyed_by_its_body_counts_once_although_it_was_compressed_anew` and `a_retry_counts_once_although_an_earlier_release_had_the_gzip_headers_time_in_its_key`.
`an_earlier_release_would_know_the_retry_of_a_gzipped_batch_that_is_keyed_by_its_body` is expected to fail. It looks the batch up as an earlier release does, and runs none.
