# A site beside 1a9b12ab

The parsers and the keyed table were tuned on a busy machine. So d773dd27 and 1a9b12ab were then run in turn, three times each, on an idle one with 32 cores.
Every run is shown. The host held up the last one for 15 s of processor time.

| At 150,000 records a second | 1a9b12ab | d773dd27 |
|---|--:|--:|
| Flat NDJSON, processor seconds per million | 0.92, 0.86, 0.83 | 0.98, 0.89, 1.21 |
| OTLP JSON | 9.76, 8.36, 9.34 | 1.44, 1.52, 2.09 |
| Text, with `tail` | 2.86, 2.37, 2.34 | 1.11, 1.18, 1.64 |
| 20 rules over 100,000 keys | 7.59, 6.25, 6.90 | 3.73, 3.80, 5.37 |
| … peak MiB, with the window not yet full | 1,654, 1,624, 1,591 | 465, 460, 461 |
| … an acknowledgement's p99, ms | 304, 169, 215 | 10, 9, 15 |

The first three rows are from `scripts/ingest-cost.py --seconds 6`. The others ran beside them, on a fresh seed, and each ended with an alert whose value was right.
Flat lines gained nothing, and may have lost 5%.
