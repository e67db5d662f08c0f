# A field named `rule` or `3ds` spoilt the scrape of a site's sums

**Fixed.**

Found by a tester of the clients and connectors, on real processes.

**How it showed.** `promtool` refused `GET /v1/sums/RULE` if the rule was grouped by a field named `rule` or `sum`, or by one that begins with a digit.

**The cause.** A field's name became a label with only its odd characters replaced. It is the twin of [a bug in alerts' labels](digit-field-never-pages.md).

**The fix.** Such a name gets `group_` in front, as does one that another field has taken.

**What it cost.** Nothing. Every name that was valid stays.

**The test.** `a_groups_labels_are_valid_and_distinct_whatever_its_fields_are_called`.
