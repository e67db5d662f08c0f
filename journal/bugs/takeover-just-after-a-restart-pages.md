# A takeover just after a site's restart pages a low total

**Fixed** by [the nine rules](../nine-rules.md). The site reports its downtime as a hole, which its stored last word fills. The rest of this file is from before that.

Found by a tester of the core, with `takeover-just-after-a-restart-pages`.

**How it shows.** A site is down for most of a window, and the leader is lost within half a second of its start. A `below` total pages for about a second.

**Cause.** By reading, the old leader has put the site's stand-in aside, and stores the site as one at hand. The new leader makes stand-ins only for sites that lack something, so nothing covers the second that the site's shippers need.

**What is left to try.** Letting the stored sums serve for a site that has only just started. It was not tried.

**Test.** `a_takeover_just_after_a_sites_restart_pages_no_low_total` was expected to fail.
