# A key whose limit is lowered is not paged while a site is missing

**Open.** Found by the simulator, in seed 6300200034 of `--gaps`. It has not been shown on real processes, and no fix has been tried.

**How it shows.** A key is across at hand, and a missing site's last sums rightly withhold its page. Its row is then lowered, so that it is across with those sums too. Nobody is paged until the site returns, 11 s later.

**Cause.** It is not traced. The key seems not to be judged again under its new limit.

**Test.** The plan `lowered-row-is-not-paged-beside-a-missing-site` is expected to fail. It did under all of 12 timings.
