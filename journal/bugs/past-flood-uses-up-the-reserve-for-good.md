# A flood that was long over had used up a site's reserve

**Fixed.** Room is given back once the leader no longer names a key.

Found by the outside review of ff81bee6, as `past_flood_uses_up_the_reserve_for_good`.

**How it showed.** A steady customer moved to a full site, got no room, and paged for silence.

**The cause.** The leader counted every key that it had ever asked a stream to keep room for, and stopped at `max_groups`.

**The fix.** A reserve that is used up is swept of keys that are no longer named. Keys that the site has turned away may go beyond the count, up to twice it, so a flood that still lasts does not crowd them out.

**The test.** `a_customer_that_moves_to_a_full_site_gets_room_after_an_earlier_flood`.

**The cost.** A used-up reserve is walked every fourth round.
