# A keyed rule was late when the leader had just been cut off from its sites

**Fixed.** It came with [the fix for large orders on the links between coordinators](calm-keys-are-all-asked-for.md), and was never released.

Found by a reviewer who tried to break the fix for [calm keys that were all asked for](calm-keys-are-all-asked-for.md), in the simulator.

**How it showed.** In the plan `5025246`, a site is added while the leader hears no site for a second. One key recovered up to 0.6 s late, under 20 of 60 timings. At `928f132` none was late. The stall of the store in that plan was not the cause.

**Cause.** For 700 ms after a site was first heard through a standby, the leader still sent its fetches and large orders on the direct link, which might only have lost a packet.
When that link was really down, the request or its answer was lost, and was repeated only after 1.4 s. The 3 s do not have that much to spare.

**Fix.** Fetches follow the site again, and so does any order that is large for a rule with a short `for`. Only the large order of a slow rule still tries the direct link, and a probe then follows the site with all that the other rules ask.

An older gap had the same effect: what had left on the direct link just before it failed also waited 1.4 s. When a site is newly heard through a standby, a rule with a short `for` now repeats at once its fetch of a part of up to 12.6 kB, and its large order.
Those orders may take 48 KiB in all within 1.4 s, since under packet loss hundreds of sites are heard that way although their orders are only slow. Anything larger still waits.

**Cost.** Under packet loss, the large orders of a rule with a short `for` can again go through a standby, as they did at `010f926`, and a few are sent twice.

**Tests.** The plan, and `a_storm_fires_in_time_although_the_leader_has_just_been_cut_off_from_a_site`, which both fail without the fix. `keys_fire_in_time_whenever_the_leader_is_cut_off_from_the_sites` shows the older gap,
and `only_a_few_large_orders_are_sent_again_early` its bound.

The plan `leader-is-cut-from-a-site-as-it-fetches` (seed 940000464) is the same bug with a single fault. It failed under 8 of 12 timings without the fix.
