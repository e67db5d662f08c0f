# A customer whose every request fails from the start is SAFE

**Open.** The story `a_key_that_has_never_had_a_success_is_not_safe` is an expected failure.

**How it showed.** It was found in the review of [the fix for groups that fire already](bug-all-failing-customer-is-safe.md). Under `ratio(errors, successes)` by customer, a customer that has its
`min_records` and no success has no value. It never fires and is served as SAFE. The same goes for one that loses its last success while it waits out `for`.

**The cause.** A group with no value is not across, and a key that is not across has no status of its own.

**What was tried.** Nothing was built. Two ways were weighed by reading. To call the group across would page with no value, against the documented meaning of a rule. To call it UNCERTAIN with
`out_of_domain` is right, but a replica keeps a key's change only while it is across. The view would have to name such keys, as it names those that are not watched. Otherwise one customer's only
request, if it failed, would put every other customer in doubt. The checker, `audit` and `rules test` would have to learn it too.
