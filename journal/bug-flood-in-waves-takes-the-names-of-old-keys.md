# A flood in waves makes hundreds of its site's old customers fire late

**Open.** It is a sibling of [the flood that took their room in the table](bug-flood-in-waves-takes-the-room-of-old-keys.md).

**How it shows.** Two waves of made-up keys come healthy to a site, with over 4 MiB of names each. The newer wave fails, and then the older one. When 400 older customers then fail at that site, 228 fire within 3 s.
Of 300, the rest fired in the next 3 s. At 800 sites, 0.7 MB of names in each wave would do.

**Cause.** A key's name must go to all sites before it can be cut. The newer wave uses up the site's quota for names, and the older wave its second quota, which is for old keys. Each query then takes only eight more of that site's keys.

**What was weighed.** Nothing was built. A name cannot give up its place as a key does in the table, since sites keep it for a minute after its directive ends. A third quota falls to a third wave.

**Test.** `hundreds_of_old_keys_fire_in_time_although_a_flood_in_waves_has_filled_the_orders` is expected to fail.
