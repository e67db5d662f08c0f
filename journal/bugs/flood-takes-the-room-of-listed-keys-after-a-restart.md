# After a restart or an edit, a flood took the room of listed keys

**Fixed.** The room belongs to the rule, and is saved.

Found by the outside review of ff81bee6, as `flood_takes_the_room_of_listed_keys_after_a_restart`.

**How it showed.** A listed customer was SAFE in a flood. After the site's restart it was UNCERTAIN, and did not fire at 91% failures.

**The cause.** Only the running table knew the named keys, so one that was built from the log gave its room to the flood.

**The fix.** The window keeps them by rule, and gives them to each new table and each fill. They are saved in the file `reserves`, which a start reads before the log. Tables that are joined keep the keys of all their rules.

**The test.** `a_named_key_keeps_its_room_when_a_flood_is_read_from_the_log`. The review had also seen two rules share one reserve, once. That does not happen in `each_of_two_rules_with_the_same_sums_keeps_room_for_its_own_keys`.

**The cost.** The file is written in the background, at most every 5 s. A key that was named later than that before a kill may be in doubt.

**What was weighed.** The checkpoint would have needed a new format, and short rules save one only when their log is large.
