# A table keeps no room for its keys under a rule with two fields in `by`

**Open.** Found by the outside review of ff81bee6, as a lead of [the flood that took the room of listed keys](flood-takes-the-room-of-listed-keys-after-a-restart.md).

**How it shows.** In a flood, a new key of a listed customer is turned away like any other. It is UNCERTAIN, and does not page until it is busy enough to be let in.

**Cause.** Room is kept for whole keys, by name. A row gives only one of such a key's values, so nobody can name its keys, and [sites are not sent the table at all](../tables.md).

**What was weighed.** No code was tried. Sites would need the rows, and room for any key that has a listed value. But a visitor can send one listed customer with made-up values of the other field,
which takes that room too. So each row would need a share of its own, and a bound on the keys of one customer that no setting gives.

**Test.** `sites_keep_room_for_a_listed_customer_under_a_rule_with_two_fields_in_by` is expected to fail.
