# A key that came twice kept the fields under its first value

**Fixed.** The last wins, in JSON and OTLP.

Found by the outside review of ff81bee6, as `repeated_parent_key_keeps_its_first_children`.

**How it showed.** `{"http":{"status":502},"http":{}}` counted as a failure. In OTLP, a list of maps was merged with the value of the resource.

**The cause.** Readers only ever set cells, and a list began with whatever the row held.

**The fix.** `Row::read_member` takes back what an earlier value of the same key had set. The short cut leaves any record with such a repeat to the general reader. `Row::read_list` merges a list's elements only with each other.

**The test.** Those of `crates/ingest/tests/formats/repeated.rs`.

**The cost.** The short cut tests one word for each declared field. The other readers copy the row for each nested object that holds a field. Neither was timed.

**What was weighed.** Clearing every field under a key would lose `http.status` beside an `http` object that lacks it.
