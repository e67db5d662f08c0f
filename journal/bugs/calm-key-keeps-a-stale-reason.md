# A calm key kept a reason that was over, or was another region's

**Fixed.** Each scope has a stored status with a reason of its own, and a change of that reason is a change: see [scope-statuses.md](../scope-statuses.md).
The story `a_calm_key_has_the_reason_that_holds_in_its_own_region_now` replaces both tests below.

## While it was open

It was open in part. The status, UNCERTAIN, is right.

Found by a tester who checked a record of clients' requests against the promises.

**How it showed.** An edit made a rule, grouped by customer and region, read what the logs lacked. A site in `eu` was then away for 6 s. Meanwhile the calm keys of `us` said `missing_sites`, with an empty list.
After its return, those of both regions said `filling` for the rest of the window, where the rule said `lacks_field`.

**The cause.** A calm key has its rule's last change, and a change of reason alone is no change. The leader's live reason took the place of the stored one only if the two had the same code.

**The fix.** A stored `filling` gives way to a live `lacks_field` or `short_log`, unless the site that was filling is in the group's region and the live reason's is not. Only the reason changes, so it costs nothing.

**What is left.** A calm key can still be given the reason of another region, while its own is in doubt for another cause. The view has one reason for a rule, and only a list of the regions in doubt,
so a replica has nothing better to give. A reason for each region needs a new wire format, which was not tried.

**The tests.** `a_calm_key_is_not_said_to_be_filling_once_its_rule_has_only_a_short_log` shows the fix.
`a_calm_key_in_a_region_that_has_all_its_sites_does_not_say_that_some_are_missing` shows what is left, and is expected to fail.
