# A key that finds room stays UNCERTAIN for longer than the guarantees allow

**Open.** Two histories that need opposite answers look the same, as is shown below. [The guarantees](../../docs/reference/edge-cases.md#when-an-answer-may-be-late) now say that such a key is UNCERTAIN
until it is back or its `for` is over, and the checker allows just that. The plans `770101483-shrunk` and `two-edits-prolong-the-doubt-after-a-flood` hold the product to it, and
`a_key_that_finds_room_is_in_doubt_only_until_its_for_is_over` holds the checker to it.
`a_key_that_fails_only_as_a_flood_ends_is_safe_while_it_waits` is expected to fail.

Found by a sweep of the simulator, and then taken up by the outside review of `010f926`.

**How it shows.** `max_groups` is raised, or a flood ends, and a key that had been turned away is across at the next whole round. It is UNCERTAIN until its `for` is over, which can be
later than the end that [guarantees.md](../../docs/guarantees.md) used to give to the doubt after a flood. The plan `two-edits-prolong-the-doubt-after-a-flood` shows it, and so does seed 950004998.

**Cause.** The leader does not know for how long the key has been across, so it may neither fire nor be SAFE.

**What was mended.** Under a `for` of a lease or more, the cut that ends such a wait was left to the next heartbeat, which added up to 9 s. It is now asked for when the wait ends, at the cost of one query.
The plan `key-that-found-room-waits-out-its-for` fails without that. It also showed [a wrong SAFE](raised-bound-is-safe-until-the-next-heartbeat.md).

**Why the rest has no fix.** Take a rule with a window of 1 minute and `for = "30m"`, and two histories in which a site turns a key away for an hour. In one the key has failed all that time. In the other it was healthy until 15 minutes before it found room.
The site's table has nothing of the key, and its log need hold only the last 10 minutes, so every node is in the same state in both. SAFE is a wrong answer in the first history, and FIRING is an early page in the second.
So for the next 15 minutes only UNCERTAIN is right, while the guarantees ended the doubt after 73 s. To tell the two apart a site would have to keep something of every key that it turns away, which is what `max_groups` is there to prevent.

**What was weighed, and not built.** If the window and the `for` together are shorter than the log, the past could be read from there. Every site of the rule would have to replay it, and not only the flooded one, since
sites keep at most seven past ticks. And after an edit that restarts all waits, the key could be served as SAFE and pending. But an alert that fires goes on through such an edit, so that would hide a customer who has been failing all along.

**Review.** By reading, the query between two heartbeats cannot fire a key early: it is for a tick at or after the wait's end, and a cut that is not whole stops it from being repeated.

Seed 955002126 seems to be what is left of this bug. `checks/groups.py` kept every promise with the seeds 5501 and 5503 at `c361c6f1`.
