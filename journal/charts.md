# A day of charts

A rule's chart was an hour in each replica's memory, so it was empty after the restart that often comes with an incident. And
`safezone_rule_value` was the value at the last cut. A calm rule may go hours without one, so the gauge once read 0.01 while the truth was 0.22.

## Where the points live

These were compared on paper.

- **A file on each coordinator.** Replicas have no data directory, which is what makes them easy to replace.
- **In the log of records.** Every replica would get them for nothing, but they would ride in the commits that carry alerts.
- **Only in Prometheus.** That is the place for months of them, and it now gets them. But a page links to the dashboard.
- **Notes beside the log**, which is what was built. One ring has a note for each minute of the last hour, and another has one for each
  hour of the last day. The leader rewrites only the current note of each, so a save does not grow with the history, and nothing is deleted.

Beyond an hour, each minute keeps its lowest and highest point, and not their mean: a spike of one second is what someone was paged
for. A day of estimates is then 6,360 points for each rule. Losing every coordinator at once loses up to 5 s of them.

The tests restart real coordinators, and age a line through a day in simulated time. No process has been run for a real day.

## The gauge

We could have left `safezone_rule_value` alone and added the estimate beside it. But it is the name that anyone would plot first. It is now
the exact value while that is fresh and the estimate otherwise, and both are also there under their own names, with the age of the cut.
Groups are only counted: their keys come from outside, and a series for each is what this product exists to avoid.
