# A site that loses its checkpoint resolves a true page

**Fixed.** Found by the outside review of a8ed07c0.

**How it showed.** A sum over an hour was firing, mostly for records that the log no longer had. The site restarted on a damaged checkpoint. The rule was UNCERTAIN with `short_log`, and its page resolved.

**Cause.** Every `short_log` was taken for the youth of a new rule, so the site's last word filled nothing.

**Fix.** A word says whether its site had the whole window, and that is stored. If such a site's log is short afterward, the pages take it for lost input, as they do an empty disk.

**Test.** `a_site_that_has_lost_its_checkpoint_is_not_back_and_its_page_goes_on`, with and without a new leader.

**What failed.** At first a site had a word only if it was missed or had a hole. A restart can be too quick for either, and the reproduction still failed. A new process whose log is short now leaves one too.
