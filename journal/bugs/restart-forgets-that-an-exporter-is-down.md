# A site forgot a source that was down

**Fixed.** Found by the outside review of ff81bee6. Its script is `restart_forgets_that_an_exporter_is_down`.

**How it showed.** A site restarted while its exporter was down. The blind rule was SAFE, and its page resolved. The same came ten minutes after a `scrape` had died,
and two minutes after one was stopped.

**Cause.** The sources were only in memory, and a silent one was taken to be out of service.

**Fix.** A site saves its sources in `sources.json` when one comes, goes or changes its state, and waits for each until it is retired.
A stopped source is down after two minutes. `DELETE /v1/sources` and `scrape --retire-on-stop` retire one.

**Test.** `a_dead_scraper_is_waited_for_through_a_restart_until_it_is_retired`, and those in `crates/site/src/sources.rs`.

**Cost and limits.** A scraper that is taken out of service keeps its site's rules UNCERTAIN until somebody retires it. The file is written by the writer's
upkeep and not before the acknowledgement, so a crash just after a source's very first batch forgets it until its next.
