# One record makes a site drop the rest of its batch, and nothing counts it

**Fixed.** This covers `one_record_drops_a_batch`.

Found by the outside review of `010f926`.

**How it showed.** One User-Agent had half of a surrogate pair. The array or OTLP body got 400, its 999 failing requests were lost, and the rule stayed SAFE with no ticket.

**The cause.** The JSON parser refuses such an escape, which JSON allows, and any error of the parser ended the body. So did a bad escape, a key that is not UTF-8,
`NaN`, a very long number and deep nesting. In OTLP, so did a record of the wrong shape. A refused body was counted only in a metric of status codes.

**The fix.**

- A lone surrogate becomes U+FFFD, also in JSON that an OTLP record has as its body. The record counts.
- After an error inside a string or a number, the record's end is found by its brackets, and it alone is rejected (`json/tolerant.rs`).
  An error in an array's punctuation still gets 400, since the records after it cannot be told apart.
- An OTLP record that cannot be read is rejected alone, in JSON and in protobuf. Bytes that are not UTF-8 no longer hide the fields of its body.
- A broken array on one line that is labelled NDJSON gets 400. It used to get 200, as one rejected record.
- A body that gets 400, 413 or 415 adds the site's mean batch size to its rejected records, which the ticket goes by.

Arrow is unchanged: a bad value there was already absent for its own record alone.

**The tests** are `crates/ingest/tests/formats/bad_records.rs` and `a_refused_body_counts_as_a_usual_batch_of_rejected_records`.

**The cost.** One more search of a JSON body for backslashes, and a copy of a body that has a lone surrogate. It was not measured.

**Review.** 1,292 arrays and OTLP bodies were sent to a real site, each with one flawed key or value between two good records. No mix of escapes, surrogates and bad bytes
cost another record. The bare values `.5`, `+1`, `0x1f`, `nulll` and `''` count as errors of punctuation, and their bodies got 400.
