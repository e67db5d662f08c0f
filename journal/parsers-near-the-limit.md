# Parsers near the hardware's limit

**The problem.** Nested JSON left [the short cut](parsing.md) for familiar keys. OTLP JSON was scanned again at every level, and cost ten times what NDJSON does.
`tail` turned each variable of a text line into JSON, which the site then parsed again.

The machine was an AMD EPYC at 2.6 GHz, virtual and busy with builds, with no counters of cycles. One binary varied by up to 70% between runs.

## What each change gains

`cargo bench -p safezone-ingest` gives ns a record, to pick a time, a customer and a status out of batches of 1,500. Each column adds one change to the one before,
and is the best of three runs. A change touches only the rows in which it has a figure.

| Bytes a record | Before (worst) | Links | Last second | Dictionary | gzip | OTLP | Text | Now (worst) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| | 3a88592b | dfc6619e | 8a8e6100 | f91db189 | a2feb1f7 | 68728140 | 241658b0 | |
| NDJSON, flat, 230 | 239 (340) | 231 | 159 | 140 | | | | 141 (152) |
| … in batches of 10 | 467 (641) | 350 | 288 | 238 | | | | 228 (330) |
| NDJSON, nested, 859 | 874 (1,312) | 444 | 410 | 358 | | | | 347 (529) |
| … in gzip | 1,699 (2,326) | 1,284 | 1,263 | 1,195 | 933 | | | 955 (1,301) |
| OTLP protobuf, 224 | 408 (425) | | | 399 | | 149 | | 145 (276) |
| OTLP JSON, 533 | 6,944 (9,100) | | | | | 337 | | 334 (350) |
| … with a line as its body, 328 | 4,128 (5,327) | | | | | 684 | | 663 (750) |
| Arrow, 47 | 52 (70) | | | 33 | | | | 32 (32) |
| Text, combined, 197 | 1,046 (1,693) | 1,052 | 897 | 908 | | | 211 | 211 (218) |
| Text with no quotes, 80 | 610 (962) | 609 | 614 | 588 | | | 178 | 178 (184) |

- **Links.** A record is its scalars and the bytes between them. Those are parsed once, and then guessed and compared 32 at a time. What is learnt outlasts the body. There is no `unsafe`: `wide` has the vectors.
- **Last second.** A time that differs from the last only in its fraction is not parsed again.
- **Dictionary.** A text is hashed once, and the table grows in two steps.
- **gzip.** flate2's detection of the processor was on only because another dependency asked for it, and so off in this benchmark. The program itself gains nothing.
- **OTLP.** One cursor reads each member once, in either syntax. A resource or scope that comes after its records, as with sorted keys, has them read again, and only if it has a field.
- **Text.** `tail` sends the lines as they are, and the site converts only the declared variables. A line in which no variable has a choice of ends skips [the search of readings](one-reading-of-a-line.md).
  These two came in one commit, and I did not measure them apart. "Before" has that search, and 1a9b12ab did not.

## A whole site, beside 1a9b12ab

Processor seconds for a million records, at 150,000 a second, with one error ratio over 10,000 customers. The records came from another generator than the benchmark's, and nothing was tuned to them.
The two versions ran in turn, three times each. `scripts/ingest-cost.py` measures three of these ways.

| | 1a9b12ab | Now |
|---|--:|--:|
| NDJSON, flat | 1.23, 1.11, 1.09 | 1.18, 1.13, 1.06 |
| NDJSON, nested, 1 KB | 2.56, 2.82, 2.41 | 1.83, 1.76, 1.61 |
| … in gzip | 3.38, 3.45, 3.56 | 2.53, 2.74, 2.48 |
| OTLP protobuf | 1.61, 1.58, 1.69 | 1.28, 1.21, 1.05 |
| OTLP JSON | 11.19, 9.91, 11.84 | 1.60, 1.74, 1.95 |
| Text, `tail` and site | 3.10, 2.91, 3.15 | 1.51, 1.45, 1.48 |
| JSON, `tail` and site | 2.05, 2.34, 2.17 | 1.47, 1.39, 1.14 |

**Flat lines gain nothing that this can measure.** Their keys were familiar already, and these rules read no time. Decoding is under a quarter of that site's profile, and the kernel 41%.
Two thirds of `tail`'s time is in system calls, most of all its three syncs for each batch. So text costs half of what it did, and not the third that was the aim.
Batches of 4 MiB would need a quarter of those syncs. I did not try them, since 20 servers with a backlog would then ask for more than a site's 64 MiB of room.

## The roofline

Where a value ends decides where the next begins, so a record is one chain of a load, a comparison, a mask and a count for each value. I put that at 15 to 20 cycles, or 6 to 8 ns.
A record with 150 members takes 8 ns for each. The nested one has about 35 values, and so a limit of 210 to 280 ns, where it takes 350 with its three conversions.
Going lower takes breaking the chain, by finding all of a body's quotes first as simdjson does. I did not try that: simd-json's pass alone [took 220 ns](parsing.md) for a flat line.

## What failed

- **The first links were no faster**: 263 against 268 ns for flat lines, and 769 against 935 for nested ones. Each load had a padded form for the end of the text, and the compiler passed both through the stack. Now only a whole search has such a form.
- **I expected keys to be the cost of a flat line.** It was the time, at a third of the whole, and then the dictionary.
- **A cap of 128 links in one object** kept the search for a link short, and made a record of 150 members take 5,863 ns, against 1,197 before. None of my cases was that wide. After 64 tries the link is now parsed and looked up, which gives 1,217.
- **Members in random order**, as Go writes a map, cost about 710 ns for 12 of them, against 650 before. I left that.
- **libdeflate** (16fc7fcf) takes a compressed record from 933 to 688 ns. Its safe interface reads the first member of a body and ignores the rest, so it needs a guard and the old library beside it, and it is C that reads outside bytes. That is too much for a tenth of such a site's cost.
- **A buffer of the inflated size** (a2feb1f7) gave 992 against 973 ns, and is gone.
- **Sparing `tail` a copy of each batch and the truncation of its spool** (cb1a34a1) took the page faults out of its profile, but its cost stayed at 0.87.
