# A new leader leaves out a site that had just come back

**Fixed.**

Found by a sweep of the simulator, and then taken up by the outside review of `010f926`.

**How it showed.** The plan `returned-site-is-still-marked-silent`: a site returned shortly before a takeover. The new leader gave it only 0.35 s to
answer, and published a cut without it.

**Cause.** The store's mark says whether a site is silent, so that a new leader need not wait for one that is gone. A return was not among the changes that
are stored at once, so the mark stayed stale until the next routine write.

**Fix.** A change of a site's presence is stored at once.

**Tests.** `the_return_of_a_site_is_stored_at_once` in `sites/tests.rs`, and the plan. Both fail without the fix.

**Cost.** One more write to the store when sites return. All such writes together are limited to ten a second, as before.
