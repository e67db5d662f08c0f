# A restart pages before the shipper has caught up

**Fixed.** The outside review of ff81bee6 found it, with the script `site_restart_pages_before_its_shipper_catches_up`.

**How it showed.** The moment a site was back, a low total paged and a live page resolved. Both were undone within two seconds.

**Cause.** The first cut with the site counted, although no shipper had yet sent its backlog.

**Fix.** In the second after a site's start, a cut that would turn an alert is put off if the site's stand-in would not turn it.

**Test.** `a_restarted_site_neither_pages_nor_resolves_before_its_shippers_have_found_it`.

**Cost.** Such a change is up to a second later. If a shipper takes longer to retry, a low total is FIRING, but [its page waits](../absent-sites.md#input-that-no-status-counts).

**A slow source.** A site that was away for longer than a source may be silent reports a gap that does not grow, until it hears that source. `tail` speaks only once it has caught up.
Such a gap holds a page and withholds a low total's, and makes no calm rule UNCERTAIN. `a_restarted_site_waits_for_the_same_sources` shows the gap.

**What that left.** Behind a shipper that names no source and takes over a second, a live page can still resolve and come again. `a_restarted_site_resolves_no_page_before_a_slow_shipper_has_found_it` was expected to fail.
Such a site looks just like one whose failure has ended, and that one is owed SAFE and its resolution within 3 s. No longer wait was built.

**The later fix.** [Sources now say what they cover](../sources.md). A restart is a hole until each source has covered it, and in input with no name until the next batch. That test passes, and so does one with a shipper that backs off for 45 s, in `tests/fleet/shippers.rs`.
