# A flood of long keys could take all of a site's memory

**Fixed.** Found by the outside review of ff81bee6, in the documents.

**How it showed.** By default a rule took two million keys of 256 bytes, which is over half a gigabyte for each set of fields in a `by`. Visitors choose the keys.

**Cause.** `max_groups` bounds a count, and each table had its own.

**Fix.** All tables share `--max-group-memory`, which is by default half of what the process may use. Beyond it a table acts as a full one does: its keys stay exact, busy and named keys get in, and its rule has `too_many_groups`.

**What was weighed.** A fixed bound cannot be small, since a million keys of 256 bytes are promised. The process's resident size does not fall after a flood, so a bound on that would stay shut.

**Test.** `a_flood_of_long_keys_is_bounded_in_bytes_and_keeps_out_no_old_or_busy_key`.

**Cost.** A site that is short of memory turns keys away before `max_groups`. The bytes are an estimate, which leaves out the older steps of busy keys, and is made between batches. A fill has a bound of its own.
