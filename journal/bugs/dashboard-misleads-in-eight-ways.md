# The dashboard misled in eight ways

**Fixed.** Found by the outside review of ff81bee6. They are the dashboard's faults under "What is shown is true".

**How it showed.** Enter opened a firing customer whose name only contained the text. Firing rules were NEW in a takeover. An ended incident was drawn against today's limit.
A key with no limit was green. Partial and recovering values were not marked. History called every live incident OPEN. A known owner showed as a template, and two hints were wrong.
An address could show another key's cut, doubled spaces were hidden, and an estimate of keys looked more exact than it is.

**Cause.** The page guessed where the API had the answer, and took a rule with no status for a new one.

**Fix.** Enter opens what was typed. `GET /v1/rules` gives the `last_change` of a rule with no status, which shows as UNKNOWN. An incident's chart and every cut use the cut's limit.
The rest are marks and words: NO LIMIT, ONGOING, "partial", "recovering", and a range for a count of keys.

**Test.** `dashboard::own_limits`, `nothing_looks_calm_while_a_page_waits_for_its_failing_site` and `a_firing_rule_that_a_new_leader_has_yet_to_judge_is_unknown_and_not_new`, in Chromium.
The last gives the page a takeover's answer, and stages no takeover.

**Cost and limits.** Enter no longer completes a part of a name. An older test expected that, and now clicks the row.
