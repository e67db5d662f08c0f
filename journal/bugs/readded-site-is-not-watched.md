# A site that was retired and added again was not watched

**Fixed.** Its reproduction is `readded_site_is_not_watched`.

Found by the outside review of `010f926`.

**How it showed.** After `sites retire` and `sites add`, as the runbook says, the site was present but counted for no rule that goes by its region. Those rules were SAFE while it failed.

**The cause.** `membership::changed` made a name that returns into a new member with no labels.

**The fix.** It takes the labels that the name had when it last left. Labels in the same change apply on top of them.

**The test.** `a_name_that_returns_has_the_labels_that_it_last_left_with`.

**The cost.** A name that is reused for a site elsewhere must be labelled again.

**Review.** The test fails with the fix taken out. Reading the change found nothing more.
