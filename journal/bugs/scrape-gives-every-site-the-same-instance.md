# Every site's exporter had the same `instance`

**Fixed.** Found by the outside review of ff81bee6. Its script is `scrape_gives_every_site_the_same_instance`.

**How it showed.** A server with 90% failures was SAFE in the one group `127.0.0.1:9113`.

**The cause.** `instance` was the URL's host.

**The fix.** On loopback the host's name stands for it.

**The cost.** Groups by `instance` get new keys at the upgrade.

**The test** is `a_series_has_the_labels_that_prometheus_would_give_it` (it uses the new modules, so only the script was seen to fail before the fix).
