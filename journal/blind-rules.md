# Blind rules

## The problem

A rule stayed SAFE while a site turned every record away as late, and while no record had the field in its `by`. Both were seen from
outside, on real processes, with a third or all of the requests failing. [rules.md](../docs/reference/rules.md#a-rule-that-cannot-see-is-not-safe)
says what holds now. This page is about how the leader finds out.

## Not a caveat

A site already gives one caveat for each rule, and the first idea was two more kinds. But a caveat says that the sums are incomplete, so
it makes a cut partial, and the rule could then only page as a partial finding. Each caveat would also have had to be ranked against the
others, in the window, in the report and at the leader. The sums here are exact, so reports have a field of their own, `uncounted`,
which no cut ever reads. It takes two bits when there is nothing to say.

## Late records

The site counts accepted and late records in the same panes as its sums. They are therefore in its log and its checkpoint, and
a restart does not make it SAFE for a moment. Counting from the process's metrics would have been shorter, but would have done just that,
and the simulator would not have run the code.

With a share that alternates between 40% and 60% every 3 s, the plain test "more than half" changes again and again, and each change is an epoch for every
rule and a ticket. So it starts at over half, and ends at 40%. A share that settles at 45% would then be blind for ever, so it also ends a
lease after the share was last over half.

## Records without a key

A rule is blind if some site has records without a key and *no* site has one with a key. So the quiet sites matter too.

| Option | Why not |
|---|---|
| Any site that has only keyless records makes the rule blind | One site that logs health checks without a customer would make a healthy fleet UNCERTAIN |
| Each site reports at once when its window gets its first key, or loses its last | A quiet site would send two reports in each window for each rule, with nothing wrong |
| That waits for a heartbeat, and the leader believes what it last heard | When traffic starts, a keyless record is reported before another site's first key, and the rule is UNCERTAIN for a heartbeat |
| The same, but the leader waits until every site has reported since the rule seemed blind | Chosen |

Only a site that has keyless records and no key speaks at once. If the field is misspelt, that is every site with traffic, and the rule is UNCERTAIN after a beat
or two. If some sites are idle, it takes their next heartbeat. Sites say since when they have had no key. Without that, the leader would have to
date it by the report, and could wait for two heartbeats in a row.

A record counts as keyless only if it has the rule's other fields. A fleet that mixes two kinds of log would otherwise be blind in every
quiet hour of one of them.

## A wrong guess

A key that recovers while its rule is blind is UNCERTAIN, and its page should stay open. The first sweep that drew late records resolved
such a page in at least 2 of 300 seeds: once a rule was FIRING, any key that was not stored as firing was taken to be SAFE. The leader now keeps
a key's state until it has said SAFE, and a page stays open for as long as there is one.
