# The import models PromQL's vectors

**The problem.** The outside review of b222729a found that no burn-rate alert of Sloth, Pyrra or the Kubernetes mixin could be imported, and under half of the public alerts on request counters.
The translator had one grouping for a whole alert, and passed a selector's tests down to the counter. So it could not know a label that a recording rule sets, an aggregation that only drops one, or two recording rules of one name.
It also guessed twice: which metric a log's lines are, and which counters have fractions.

**The design.** An expression now gives a list of branches. Each has a value, a filter, a grouping and the labels that all its series have alike. Operators match branches as PromQL matches series, and each branch of the result is a rule.
Sloth's `max … without`, the mixin's sum of reads and writes, sums of sums, `ignoring`, and filters such as `a / (b > 0)` follow from that, with no case for any generator.

## Choices

| Question | Options | Chosen |
|---|---|---|
| `without`, and alerts for each series | Have the operator list each metric's labels; derive the key at the site from one field with all labels; have `scrape` give one field for each grouping | The last. The first makes the commonest shape need a flag that nobody can fill in, and the second sends every label of every record twice |
| Two alerts of one name | A new setting; `alertname` among the rule's `labels` | The label. It was refused before, so no stored file means something else by it |
| Fractions | By the counter's name, as before; fractional weights at the site; a second sum for every counter | The second sum. Fractional weights would change what a count is in every zone. The cost is real: an imported share was `mean(status =~ '5..')`, and is now a formula of five sums. For 10,000 keys `rules check` estimated 820 B/s where it had 460, with the fractions alone |
| NaN | Leave the series out; no value for the whole window; no value for a minute | A minute. Left out, a NaN divisor pages a share. For the whole window, one bad reading would blind a rule over 3 days for that long |
| A part of a sum that is `0 / 0` | As PromQL; left out | Left out. See below |

## What failed

- The test for NaN was first a `min` or `max` around every value. That took the linear zone from a keyed total that fires `below`, which `a_key_costs_no_traffic_for_the_test_that_its_series_are_there` caught. A total now has a linear term.
- We guessed that a rule which adds up fractions knows the keys of series that stand still. It does not, since those sums are 0, so `+ (sum(__line__) - sum(__line__))` stays.
- The sum of several ratios first had no value while one was `0 / 0`, as in PromQL. Seed 178 of the drawn comparison showed that this misses alerts: a ratio whose dividend has no series is absent in Prometheus, and was `0 / 0` here.
  Telling the two apart takes a test of every dividend's lines, only to copy a blind spot.
- `a_page_has_the_labels_and_words_that_prometheus_gives_it` compared a recording rule that has labels with a sum that lacks them. That never fires in Prometheus, and is now skipped with that reason. The test compares the rule with its own past.

## Evidence

`crates/import/tests/drawn.rs` now draws `without`, alerts for each series, recording rules with labels, sums of those, filters and bounds by a pattern. Seeds 820000 to 822000 agreed with promtool as they first came out, with whole counters, and with fractions and NaN.
`objectives.rs` has an alert in the shape of each of the three generators.

**Public alerts: 37 of 41 import, or 90%, where b222729a takes 30.** They are the alerts on counters or histograms of requests, queries and responses in eleven mixins of github.com/monitoring-mixins/website:
Istio, ingress-nginx, Envoy, CoreDNS, etcd, Django, Cloudflare, Loki, Jaeger, Thanos and GitLab. The mixins were chosen before any was read, and the choice of alerts is model-labelled. Only the expressions were imported.
It is another sample than the outside review's, of which b222729a took 45%, and an easier one. The four that are skipped add up ratios over `instance`, read a recording rule of another file, add up all of a histogram's buckets, and compare with a gauge.

**A series that has been removed.** A sum with no series is 0 here, so that a total outage fires. Alerts for each series got that too, and a tester was paged for a series that its exporter had dropped. Their groups come and go with pods,
so they now need their series, as in Prometheus. `sum by` keeps what b222729a did.
The first fix also required the series of each part of a sum of recording rules, which missed alerts in 4 of the seeds 710000 to 711000. One of those now runs in CI.

**A log and no `--log-metric`.** We looked for a way to make such a rule UNCERTAIN. Requiring `__name__` would blind every imported rule at a site that also has a busy log, which is the usual site. The two look alike, so it is a stated bias.
