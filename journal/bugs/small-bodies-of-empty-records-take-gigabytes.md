# Four bodies of 3 KB took a site to over a gigabyte

**Fixed.** All bodies that are being decoded share four times `--max-body-size`.

Found by the outside review of ff81bee6, as `small_bodies_of_empty_records_take_gigabytes`.

**How it showed.** With 30 fields, four gzipped bodies of a million `{}` took 1.3 GiB.

**The cause.** A record has a cell for every declared field, and a request was charged only afterward, for its packed columns.

**The fix.** The decoder charges one `Budget` before it inflates, takes records, or expands Arrow's dictionaries and lists. Texts are charged every 256 records, and after each Arrow column. A body that could never fit gets 413, and one that does not fit beside the others 429. A refused body gives up its part in the same atomic step, so the last of several always fits.

**The test.** `empty_records_are_charged_for_every_field_of_their_body_and_summed_over_bodies`, for NDJSON and Arrow.

**The cost.** By default a body holds at most 16 million cells, which is 540,000 records of 30 fields, [of those that it names](large-body-of-the-last-release-gets-413.md). The script's peak was then 301 MiB, more than the 128 that are charged; the allocator probably keeps the blocks that growing columns leave.

**What was weighed.** Charging the worst case before decoding would have made ordinary bodies of 1 MB wait for each other.
