# Keyed rules that match nothing make another rule's storm late

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** `idle_rules_slow_a_storm`: beside 49 idle keyed rules, 10,000 customers that failed together took 10 s to fire.

**Cause.** The room for names in orders was split evenly among the keyed rules. Past its part, a rule could ask for only eight more keys in each query.

**Fix.** Only 4 MiB are split evenly. Of the other 8 MiB, a rule may take half of what the others have left, and all if it is alone. See `leader/order_room.rs`.
The script's storm now takes 1.4 s.

**Test.** `idle_rules_leave_the_room_for_names_to_one_that_has_a_storm` in the stories, which fails without the fix. The fix costs nothing.
