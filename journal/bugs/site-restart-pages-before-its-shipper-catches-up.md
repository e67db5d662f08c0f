# A restart pages before the shipper has caught up

**Fixed.** The outside review of ff81bee6 found it, with the script `site_restart_pages_before_its_shipper_catches_up`.

**How it showed.** The moment a site was back, a low total paged and a live page resolved. Both were undone within two seconds.

**Cause.** The first cut with the site counted, although no shipper had yet sent its backlog.

**Fix.** In the second after a site's start, a cut that would turn an alert is put off if the site's stand-in would not turn it.

**Test.** `a_restarted_site_neither_pages_nor_resolves_before_its_shippers_have_found_it`.

**Cost.** Such a change is up to a second later. If a shipper takes longer to retry, a low total is FIRING, but [its page waits](../absent-sites.md#input-that-no-status-counts). A live page can then still resolve and come again.
