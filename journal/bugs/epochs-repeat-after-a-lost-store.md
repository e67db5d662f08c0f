# Epochs repeated after the store and every coordinator's memory were lost

**Fixed,** but for the case at the end.

**Found by** the simulator, with `--restores --seed 7420096`. It had been recorded as a bias.

**How it showed.** Quick elections had put the term 6 s ahead of the clock. The store and every `served.json` were then lost, and the only site in reach had seen none of that term's epochs. The new store gave out the same epochs again.

**Cause.** A term is named after the clock, or is higher if the last one was. With nothing to remember the last one by, the clock was taken to be enough.

**Fix.** A leader whose store has no change yet publishes nothing until a site has named its term, or the coordinator has run for 60 s. That is the lead that the screen for sites' reports already allows a term. It leads meanwhile, so the fleet and the rules can be edited. If it has had to withhold a change, it then claims a new term. So it does if a site's first report names its own term and an epoch of another store: the seed still failed without that, since the old term and the new were the same.

| Also weighed | |
|---|---|
| Hearing another coordinator is enough | It was heard in that seed, and had forgotten too |
| No claim until a site is heard | Changes of the fleet would wait, and a pair needs a leader before it can report |
| Waiting for a site for ever | A fleet whose flags name only sites that are gone would never say UNCERTAIN |
| Beginning a minute ahead | The next loss would have to begin two ahead |

**Test.** `epochs_rise_when_the_store_is_lost_beside_a_term_that_is_ahead_and_no_site_can_be_reached`, and the plan `new-store-begins-with-the-last-term`.

**Cost.** A new fleet of several coordinators answers 503 for statuses and `/readyz` until its first site is up, for a minute at most. A lone coordinator waited for a site already.

**What is left.** A store that lists no site has nobody to ask, and is served at once, as with `--admit-sites` and no `--site`. Nor does it help if the only sites in reach were away for the last terms.
