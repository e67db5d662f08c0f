# With `--retire-on-stop`, a restart of a shipper paged a low total

**Fixed.** A signal no longer retires a source at once. It says that it is leaving, and the site waits for `unseen_for`. [The connectors](../connectors.md) has the design. What follows is from before that.

The packaged `tail` is mended, and others need the right signal. Found by testers of the connectors and of the operator's tools, with `retire` and `shippers retire slowly`.

**How it showed.** A restart of 9 to 15 s paged a `below` total.

**The cause.** SIGTERM meant both "restart" and "leave for good". A retired source leaves no gap.

**The fix.** SIGUSR1 stops `tail` and `scrape` in good order and never retires them. The packaged unit has `RestartKillSignal=SIGUSR1`, which was not tried under systemd.

**What is left.** A restart by SIGTERM still pages. Until it returns, that shipper looks like one that has left, whose fall is real.
Waiting two minutes after every retirement was weighed and not built: under an autoscaler there would always be a gap, which holds pages open and delays true ones.

**The tests** are `a_scraper_that_is_stopped_for_a_restart_does_not_retire_itself`, and `a_source_that_retires_as_it_stops_may_be_restarting`, which is expected to fail.
