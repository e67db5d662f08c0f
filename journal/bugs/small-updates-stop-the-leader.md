# One site's small updates could stop each leader in turn

**Fixed.**

Found by a reviewer who [attacked the fixes for tokens, disks, links and readers](../attacks-on-the-edge.md).

**How it showed.** A hostile site sent a story's leader reports of 16 tiny updates each. Its link allows 200 reports a second.

| Each update | The leader's work for one report, in a test build |
|---|---|
| Starts the stream again, and gives one key the number 1,000,000 | 150 ms |
| Adds one key to a list of 260,000 that are not watched | 33 ms |
| Starts or stops stating one key's sums, beside 150,000 others | 25 ms |

A plain rule had a hole of the same kind. The leader keeps each site's last floors for each rule, and took any number of them, so one site could leave megabytes there for every rule.

**Cause.** The link charges a site for the bytes of a message and for the memory that it decodes to. But applying an update can take as long as going through all that the leader holds of that stream.

**Fix.** Each update is charged for the key numbers, hashes and sums that its stream holds. A site may have 12 million of those gone through in a second, over all rules together, after a burst of twice that.
An update beyond that is treated as lost: the leader knows that it lacks it and asks for it again, and a site that cannot catch up is missing. A report with more than six floors for a rule is ignored, since there are only six goals.

**Tests.** The stories `small_updates_to_a_large_stream_are_taken_no_faster_than_the_leader_can_afford` and `a_site_that_states_more_floors_than_there_are_goals_is_missing`.

**Cost.** None for an honest site, which sends one or two updates for a rule at each judged tick. One that is flooded with 250,000 keys and leaves as many unwatched uses about a thirtieth of the allowance for each such rule.
A hostile one can still keep the protocol's thread about an eighth busy in this way.

**Review.** That cost was understated. A file may have 100 keyed rules, and a beat may be 0.5 s. An honest site that leaves 260,000 keys unwatched then ran out of its allowance under 24 rules, and sooner if it pushed its keys.
It went missing, so a visitor who made up keys could put every rule in doubt. Now one update for each rule in 0.4 s pays only for what it adds, unless it starts a stream.
A hostile site gains by that about as much of the leader's time as a flooded honest one takes. The story `a_site_that_is_flooded_under_many_rules_is_not_missing` shows it.
