# Reading request bodies

**The problem.** A whole site has 0.2 core for 150,000 NDJSON records a second: 1,333 ns a record for HTTP, parsing,
sums and the log together. Numbers must be rounded from their text, and no body may panic, since a panic aborts the site.

All timings are ns a record on one core of an AMD EPYC, the best of many short runs. The machine was busy with builds
(load 50 to 85 on 32 cores), and one binary varied by up to 40% between runs, so compare only within a table.

## JSON

Picking three fields out of 240-byte lines with ten keys, in a throwaway program, interleaved, with no `target-cpu`:

| Parser | Two runs | |
|---|---|---|
| serde_json into `Value` | 1102, 916 | The first version (fae238f). It also rounded through floats |
| serde_json into a struct of raw values | 424, 369 | A derived struct, where we need fields chosen at run time |
| sonic-rs into a struct | 252, 236 | The same |
| simd-json, tape only | 223, 219 | Needs a mutable copy, and loses a number's text |
| jiter | 176, 155 | Keeps the text |
| by hand, flat objects with no escapes | 101, 97 | |

I took jiter (2bab0b6), and judged 60 ns not worth a parser of our own. That was wrong. In the real decoder it cost
335 to 540, and a whole site on `many-rules` took 0.277 core, over half of it in the JSON reader. The profile put
most of that in the keys: copying jiter's result for each, and then looking each up among the declared paths.

But a log's lines all have the same keys. So now (d6526e5) each key is parsed once for a body, by jiter, and after that
it is guessed from the key before it and confirmed by one 16-byte comparison. Only plain strings and numbers are
scanned by hand. Any other value, and any line that surprises it, goes to jiter, which alone words the errors.

| `cargo bench -p safezone-ingest`, decoding, back to back | jiter alone | with familiar keys |
|---|---|---|
| 3 declared fields | 340 | 172 |
| 5 declared fields | 376 | 198 |

The price is two readers that must agree. A property test and the `json` fuzz target compare them.
Objects nested in a record still go at jiter's speed.

## Arrow

I expected arrow-ipc's `StreamReader` to panic readily on bad bytes, and wrote a reader of the buffers before checking.
Version 60 is sturdier than I thought. With one byte changed it never panicked on our two plain samples (7,152 tries),
but did twice on the sample with every layout (11,328 tries: "Memory pointer is not aligned"). Once is enough to abort a
site, so our reader stays. It uses the library's verified metadata, and touches only the columns that are declared.
It does not do compressed buffers.

## OTLP

Generated structures would let two bytes of an empty log record become a hundred or more in memory, so a body within
its limit could take gigabytes. One walker goes over the bytes in place instead, for both syntaxes. I did not build the
other. In JSON the walker scans each level again for each member that it wants, which is slow, and left so.

## Where it stands

`cargo bench -p safezone-ingest`, at load 77:

| Body | Decode | Sum | Million records/s |
|---|---|---|---|
| NDJSON, 2 rules | 124 | 7 | 7.6 |
| NDJSON, 64 rules over 1,058 sums | 151 | 158 | 3.2 |
| JSON array | 107 | 7 | 8.8 |
| NDJSON in gzip | 403 | 10 | 2.4 |
| OTLP protobuf, three attributes | 285 | 10 | 3.4 |
| OTLP JSON, three attributes | 1854 | 7 | 0.5 |
| Arrow, a dictionary and integers | 5 | 7 | 81 |
| Arrow, plain strings and floats | 30 | 7 | 27 |
