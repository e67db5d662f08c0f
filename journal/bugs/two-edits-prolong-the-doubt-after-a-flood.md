# After a flood and two quick edits, a rule is UNCERTAIN for too long

**Open.** It is [the key that finds room and waits out its `for`](key-that-found-room-waits-out-its-for.md), where the reasons are given why no other answer would be right.
`a_key_that_fails_only_as_a_second_edit_makes_room_is_safe_while_it_waits` is expected to fail.

Found by a sweep of the simulator.

**How it shows.** The plan `two-edits-prolong-the-doubt-after-a-flood`, which is seed 923001065. A site with a tiny table turns some made-up keys away. Some 25 s later the rules are edited twice, 1.5 s apart. The rule then stays UNCERTAIN with
`too_many_groups` after the checker sees no more cause for it. The checker called that wrong, because it outlasts its cause by over a lease.

**The cause.** The second edit raises `max_groups`. Four keys find room, and are across. They wait out a `for` of 20 s as UNCERTAIN, until the rule fires. The first edit only shortens the lease to 3 s, and with it the time that the checker allows.
