# A rule is UNCERTAIN when one kind of record stops and others go on

**Open.** The plans `ended-traffic-is-taken-for-a-renamed-field` and `ended-traffic-is-doubted-within-its-window` are known failures. Such runs were 3 seeds in 5,000.

**How it showed.** Most of a site's records were customers' requests. Those stopped, and the other records went on. The rule about requests was UNCERTAIN with `no_keys` from then on,
though nothing was wrong. In the second plan that began while its window still held requests.

**Cause.** It came with the check for [a field that has gone](../docs/reference/rules.md#a-field-that-has-gone), without which a renamed field left its rules SAFE. A site cannot tell a
renamed field from traffic that has ended, unless the remaining records have a declared field that most earlier ones lacked.

**What was tried.** Nothing yet. The check stays, since a false SAFE is worse than a false UNCERTAIN. The simulator's checker was not taught to excuse this, because a healthy fleet with data is promised a status.
