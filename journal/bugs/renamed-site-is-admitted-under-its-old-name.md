# A renamed site was admitted again under its old name

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** Under `--admit-sites`, the site joined a second time before it had been restarted. That member was then missing for good, and every rule UNCERTAIN.

**Cause.** Only its log showed a stranger to be a member, and a greeting names no log if that was empty at the start, or if it comes from a member of a pair.

**Fix.** No name that a site has ever had is admitted without an operator, as was already so for retired ones. The refusal gives the new name.

**Test.** `a_site_that_still_runs_under_its_old_name_is_not_admitted_as_a_new_one`.

**Cost.** A new site that reuses such a name needs `sites add`.
