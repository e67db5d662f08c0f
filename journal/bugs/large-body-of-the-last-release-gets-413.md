# A body that ff81bee6 took gets 413

**Partly fixed.** Found by a tester of the fixes, with the script `large_body_of_the_last_release_gets_413`.

**How it showed.** With 30 optional fields and the default settings, 600,000 records of one field each (5.4 MB) got 413, and 400,000 were taken. A shipper that does not split a batch on 413 could no longer deliver it.

**Cause.** A batch had a full column for each declared field, and [the bound on decoding](small-bodies-of-empty-records-take-gigabytes.md) charged for them all.

**Fix.** A field that no record of a batch has takes no memory: its column stays empty, and is charged from its first value on. That is so when the log is read again too, or a small body would take its gigabyte at the next restart. The log's bytes are the same.

**Tests.** `a_body_within_its_limits_is_taken_however_many_fields_its_records_lack`, `a_field_that_no_record_has_takes_no_memory_when_it_is_read_again` and `an_empty_column_reads_as_one_in_which_every_record_lacks_the_field`.
The test of the bound now names every field in its bodies, in the first record or the last, since bodies that name none no longer cost anything.

**Cost.** One more test for each cell while a body is decoded, which was not timed.

**What was weighed.** Sizing the bound by the number of declared fields would take every such body, but would let 3 KB take 800 MB under 100 fields.

**What is left.** A field that one record has still takes 8 bytes in every record of its body. ff81bee6's reference gives 413 for a body that "would take over twice that once it is read", and such a one takes 144 MB against those 64 MiB.
`a_body_within_its_limits_is_taken_although_one_of_its_records_has_every_field` is expected to fail.
