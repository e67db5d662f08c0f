# A key whose limit is lowered is not paged while a site is missing

**Fixed.** Found by the simulator, in seed 6300200034 of `--gaps`. It was not shown on real processes.

**How it showed.** A key was across at hand, and a missing site's floor rightly withheld its page. Its row was then lowered, so that it was across with that site too. Nobody was paged until the site returned.

**Cause.** A floor is a margin under one limit, and was added unchanged under the new one. The first guess, that the key was not judged again, was wrong.

**Fix.** A site's last floors are kept as a number of harmless records, whose worth follows the limit in force.

Seed 8800303006 showed the same for a row that is lowered after the site has fallen silent, and before it is missed: its old floor was converted under the new limit. Such a floor is now left out.

**Test.** The plans `lowered-row-is-not-paged-beside-a-missing-site` and `row-is-lowered-as-its-site-leaves`.

**Cost.** A key whose row is edited just as its site leaves goes by the data at hand, which may page. Otherwise the guess still errs toward waiting, since a floor does not say how many of the site's records had failed.
