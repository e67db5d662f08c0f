# Fuzzing

Every parser of outside bytes has a target in `fuzz/`. `fuzz/run.sh [SECONDS [TARGET...]]` seeds and runs them, with
libFuzzer on the stable compiler and with overflow checks on.

A panic is not the only failure. A decoded batch must be whole and within its limits. The two JSON readers must agree.
A line of an access log that is rewritten must give exactly one record.
A configuration's mistakes must render, or its rules must sum extreme records and derive their zones. A wire message must
come unchanged through a second link. The log's target frames the fuzzer's payloads itself, since a fuzzer would never
get past the checksum.

Each target's last run: ten minutes on one core of a busy machine. **None failed, in these or in the earlier runs.**

| Target | Commit | Inputs | Edges covered |
|---|---|---|---|
| `arrow` | 61a9cfd | 27.8 million | 1983 |
| `otlp` | 61a9cfd | 27.7 million | 2196 |
| `log_format` | 61a9cfd | 6.1 million | 3270 |
| `gzip` | the decoder of 2bab0b6 | 20.0 million | 861 |
| `json` | 61a9cfd | 9.3 million | 1901 |
| `expression` | 20e7e15 | 2.6 million | 9457 |
| `config` | b427bb3 | 7.1 million | 9295 |
| `log` | 097f4e5 | 46.9 million | 870 |
| `wire` | 097f4e5 | 87.4 million | 1607 |

When the language gained totals, windows, strings and groups, its two targets began to check default zones against the exact finding too. They
then ran for 150 s each at 9318b46, with no failure: 0.8 million inputs for `expression`, and 0.6 million for `config`.

After string fields and checkpoints, two minutes each at 4a074f8, again with no failure: `checkpoint` 1.2 million inputs and
5788 edges, `log` 7.8 million, `arrow` 5.9, `otlp` 7.7 and `json` 2.9. The checkpoint's target edits a valid file and mends its
checksum, and whatever is accepted must then slide and seal as a window.

After the tolerant JSON reader and wire version 6, all ten ran for two minutes each at 5a3b292, from the seeds of `run.sh`, on three shared cores. None failed.
In millions of inputs: `log` 3.7, `gzip` 2.7, `otlp` 2.6, `arrow` 2.6, `wire` 1.9, `log_format` 1.5, `json` 1.5, `expression` 0.45, `checkpoint` 0.19 and `config` 0.15.

What they do not reach: inputs over 4 KiB, a site's recovery across several segments and its other files, and what the
state machines do with a message that decodes but makes no sense.
