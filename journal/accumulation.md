# From records to sums

**The problem.** 64 rules over about 1,000 sums must cost well under a microsecond a record, and the sums must be exact.

All rules compile into one graph of per-record terms and tests, in which equal nodes are one node. A test gives a bit
mask. An entropy or a quantile is one histogram, so its cost does not grow with its sums.

## How to run the graph

In ns a record, on the records and rules of `cargo bench -p safezone-ingest`, with the variants patched into a copy.
Each is the best of a second's runs on a busy machine, and the ranges are over repeats.

| Way | 2 rules, 37 sums | 64 rules, 1,058 sums |
|---|---|---|
| Record by record, in 128 bits | 25 | 770 to 1,080 |
| By column, every chunk in 128 bits | 15 to 17 | 310 to 390 |
| By column in 64 bits, 512 records at a time (6b594a3) | 6.2 to 6.3 | 147 to 182 |
| **By column in 64 bits, 64 records at a time** | 6.7 to 6.9 | 151 to 155 |

Record by record is the simplest, and would take most of a site's whole budget. I began with 512 records, guessing that
the work for each chunk would need spreading over that many. It hardly does. With 64 a mask is one word, and the
code is shorter, so I took that and its half nanosecond.

Each chunk is computed in 64 bits if a bound from its own largest values shows that nothing can overflow, and otherwise
in 128. So a 5 GB response slows 64 records down, rather than being rejected or slowing them all.

## How large a number may be

Sums are `i128`. Allowing 2⁴⁵ records in a fleet's window and one bit for differences leaves 2⁸¹ for a term. Each field's
limit is the largest value for which all terms that read it fit: 1.5 × 10¹² under a correlation, and all of 64 bits under a
mean. One fixed limit for all fields would have been simpler, but would either forbid fourth powers or reject ordinary
byte counts.

The limit belongs to a rule, which takes a larger number as absent. It used to belong to the field: the site rejected such a record for
all rules, so adding a rule with a fourth power made an unrelated error ratio miss every large response. Now each rule's count of records
tests the range too. The price is one more pass for each field that a rule squares, and that `mean(x)` and `variance(x)` no longer share
their count, since they may count different records.

## Sums for each key

A keyed rule has a graph of its own, and adds each batch into a dense table with one row for each key in the batch. A string's column holds
indexes into the batch's dictionary, so a row is found without hashing, and a regular expression runs once for each distinct text.
From `cargo bench -p safezone-rules` at 89eaf5c, on batches of 1,500 records with 10,000 customers drawn by Zipf's law:

| Rule | ns a record |
|---|--:|
| An error ratio, a rate, or a burn rate, by one field | 22 |
| A quantile of 9 buckets, by one field | 32 |
| An error ratio by two fields, whose rows are found in a tree | 192 |

Three rules by customer then take about 0.01 core at 150,000 records a second. So I did not make keyed rules share their work, as the others
do, or speed up the tree. The table is handed on at 65,536 sums, so a batch of nothing but distinct keys needs no more memory than that.

Compiling each rule apart also removed the work that was quadratic in the number of rules. Compiling, explaining and comparing 250 rules takes
5.1 ms, and 2,500 take 58 ms.

## What a term may hold

`mean(x / y)` and `mean(log(x))` cannot be summed exactly. Rounding each record to some fixed point would allow them, but
then a reported value would no longer be within 1e-9 of the exact one. They are refused, with a suggestion.
