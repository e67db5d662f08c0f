# Adding a `--metric` makes a site's rules UNCERTAIN for good

**Partly fixed.** Found by a tester of the fixes, with the script `adding_a_metric_to_scrape_blinds_the_site_for_good`.

**How it shows.** `scrape` is restarted with one more `--metric`, and all input arrives. Two minutes later the site's rules are UNCERTAIN with `source_down`, and a later page does not resolve. `GET /v1/sources` has two names, and the old one must be retired. It came with [c84f62c8](restart-forgets-that-an-exporter-is-down.md).

**Cause, by reading.** A source's default name has a hash of its metrics (`scrape/mod.rs`), and a site no longer forgets a source. Another order of the flags, or a new host name, should do the same.

**Fix.** A source with a new default name takes the place, and the gap, of one stopped source with the same host and exporter's address. The names stay as they were: without the metrics in them, a living scraper would hide a dead one of the same page.

That left a kill, a long stop and a renamed host. So a scraper's first batch also says what it reads, and a new name replaces a source that read any of the same, whatever its state.
On loopback an exporter is known by its host's name, and by the boot and the network namespace.

**Tests.** `a_new_scraper_replaces_only_a_stopped_one_of_its_host_and_exporter` and `a_new_source_replaces_a_dead_one_that_read_some_of_the_same`.

**Cost and limits.** The new scraper may read fewer metrics, and the old one is still not waited for until it sends again. A host that is both renamed and rebooted
looks like a clone, which must not hide a dead server, so its old name must still be retired.
