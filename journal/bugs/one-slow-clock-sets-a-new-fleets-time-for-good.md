# One slow clock sets a new fleet's time for good

**Fixed.** Shown by `one_slow_clock_sets_a_new_fleets_time_for_good`. Found by the outside review of ff81bee6.

**How it showed.** A coordinator that was an hour behind started first, and set five right sites back by an hour. Alertmanager took every alert for expired.

**Cause.** When the only node that it had heard was far ahead and had just started too, the coordinator took its own time as set. It then corrected each site as that asked, so no majority could form.

**Fix.** In that tie it only presumes its own time: it leads on it, and sets no clock until a third node agrees with one of the two. The same path explains the case on a store with history.

**Test.** `one_wrong_clock_is_outvoted_whenever_its_node_joins_a_new_fleet`.

**Cost.** If the wrong clock is that of the only site that is up, it is missing until a second site is heard. What it takes meanwhile is stamped by a guess.
