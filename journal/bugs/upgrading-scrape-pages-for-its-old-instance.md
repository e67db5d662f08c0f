# Upgrading `scrape` pages for its old `instance`

**Closed.** The default has been released, and stays as it is. Only an upgrade from before b222729a renames the key. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the operator's tools. Its script is `upgrading_scrape_pages_for_its_old_instance`.

**How it showed.** Under `by = ["instance"]`, a rule for silence paged for `127.0.0.1:PORT`, and an open incident paged again.

**The cause.** [A fix](scrape-gives-every-site-the-same-instance.md) renames that key.

**What was weighed.** Keeping the old name for upgraded scrapers would keep their wrong SAFE. `--label instance=127.0.0.1:PORT` keeps it for those who want it, and is an upgrade step.
No default can do both: two hosts that shared the old key are either still one key, or at least one of them is renamed. ff81bee6's guide does not say what `instance` is on loopback.

`an_exporter_on_loopback_keeps_the_instance_that_the_last_release_gave_it` shows what is left, and is expected to fail. A passing test requires the opposite of the same input, so a fix needs something that tells the two cases apart.
