# Adding a `--metric` makes a site's rules UNCERTAIN for good

**Open.** Found by a tester of the fixes, with the script `adding_a_metric_to_scrape_blinds_the_site_for_good`.

**How it shows.** `scrape` is restarted with one more `--metric`, and all input arrives. Two minutes later the site's rules are UNCERTAIN with `source_down`, and a later page does not resolve. `GET /v1/sources` has two names, and the old one must be retired. It came with [c84f62c8](restart-forgets-that-an-exporter-is-down.md).

**Cause, by reading.** A source's default name has a hash of its metrics (`scrape/mod.rs`), and a site no longer forgets a source. Another order of the flags, or a new host name, should do the same.

No fix has been tried yet, and no test shows it.
