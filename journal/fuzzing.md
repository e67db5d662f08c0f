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

Random bytes seldom reached the last fields of a report, or anything compressed. So `wire` now starts from the conversations whose bytes the tests pin, which have every field of version 6, reminders included.
It compresses each keyed section that it decodes, requires it to come back, and then reads it again with damage. All ten ran for two minutes each at f665e845 with that target, and again at aded2089 from the inputs that this had found.
None failed. In the second run, on a busy machine:

| Target | Millions of inputs | Edges covered |
|---|---|---|
| `arrow` | 2.4 | 2530 |
| `checkpoint` | 0.17 | 8924 |
| `config` | 0.21 | 14535 |
| `expression` | 0.22 | 18067 |
| `gzip` | 1.9 | 1589 |
| `json` | 0.88 | 2524 |
| `log` | 3.0 | 1285 |
| `log_format` | 0.93 | 5193 |
| `otlp` | 2.5 | 2931 |
| `wire` | 0.67 | 4879 |

What they do not reach: inputs over 4 KiB, a site's recovery across several segments and its other files, and what the
state machines do with a message that decodes but makes no sense.

At `1551cbac`, each of the ten targets ran for two minutes with no failure. The readers of Arrow, OTLP and log formats have had small changes since.

At `b7264784`, after the changes to OTLP and to `--log-format`, all ten targets ran for 120 s each and found nothing.
