# A new `scrape` replaced a dead one of another host

**Fixed.** Found by a tester of the connectors, with `same-name-sources scrape`.

**How it showed.** Two hosts each had their own exporter at `exporter:9100`. One's `scrape` died in an incident, the other's started, and the page resolved.

**Cause.** [An earlier fix](adding-a-metric-to-scrape-blinds-the-site-for-good.md) knew an exporter by its address alone.

**Fix.** An address means the same only on the same host. A `scrape` on another host replaces only one that has just stopped in good order.

**Test.** `one_address_may_be_another_exporter_on_another_host`. It calls the new function, so only the script was seen to fail.

**Cost.** A `scrape` without `--name` that is killed, and returns on another host, must have its old name retired.
