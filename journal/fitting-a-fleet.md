# Exporters, imported rules, and sites that join

Those who would adopt safezone have Prometheus counters and rules, and machines that automation starts. They had to write a bridge,
translate each rule, and copy keys to every site. These choices were argued and tested, and not measured against each other.

## A target that is down

| Option | Why not, or why |
|---|---|
| The scraper sends nothing | An empty window is calm for a ratio, and fires a total with `below` |
| It sends records that lack the required fields | No new mechanism, but the reason would be untrue, and `count()` would count them |
| It says "down" | A scraper that has died says nothing |
| **Each batch names its source and interval** | One mechanism for a dead exporter, a dead scraper and a restart. It ends in the refused gaps that the kernel already reads |

Waiting for a silent source for ever would need a command to retire it, so the site gives up after ten minutes. A scraper that lives goes on saying
"down", so a dead exporter is never forgotten. One that gets SIGTERM says so, or every rollout of a sidecar would leave its site UNCERTAIN.

The increase over an outage would all count in one tick. Dropping it always would lose the failures of a three-second hiccup. The site knows its
windows and the scraper does not, so the site decides: up to a fifth of the shortest window counts.

A state file would let a restart lose nothing. It needs a path and an fsync each second, and the gap already covers that time.

## Histograms

A rule file does not say which bounds a histogram has. With `le` alone, a quantile whose limit lies inside a bucket would count that whole bucket as over it, and
fire where Prometheus does not. A term that interpolates would be exact, but its value would be a share, and `{{ $value }}` would no longer be seconds.
So the scraper spreads a bucket's observations over eight points, by their running count, which needs no state and no random number.

**A wrong guess:** the first test's exporter worked out successes as all requests less failures, in floating point. That fell by one now and then, which is a
reset, and a million requests paged as a surge. The scraper was right, and the exporter was mended.

## The import

`mean(…)` is used where a numerator's matchers include the denominator's, since that has the cheapest zone. Two conditions with different limits become
`min(a, b × x / y)`, and not `min(a − x, b − y)`, so that the value in a page is still `a` while `b` is far across. Each result goes through the rule
file's own parser, so an alert that it refuses is skipped with that reason.

`prometheus-parse` passes over a line that it cannot read. It is given one line at a time, so that such a page is a gap.

## Joining

Labels come from the site's flags, and not from its certificate, since few authorities can put them there. They count only at admission, so a restart does
not undo an operator's edit. Only the leader admits, from the refusals of its own link port, so no message between coordinators was needed.

`--admit-sites` is off by default, since a holder of any site's certificate could then add a member, and leave it missing.
A site that has reached no coordinator stays ready: otherwise an outage of the coordinators would stop the input of every site that restarts.
