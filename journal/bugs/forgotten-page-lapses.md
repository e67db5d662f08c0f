# A page that a restored store had forgotten lapsed in Alertmanager during its incident

**Fixed.**

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** Stores were restored at random while several rules fired. Afterwards Alertmanager held 13 alerts of rules, of which the leader repeated 7.
The others lapse after 15 minutes, and Alertmanager tells on-call that they have resolved.

**The cause.** The leader repeated an alert that it did not know only while the store lacked an edit. Once that was mended, or if no edit was lost, nothing repeated it.
That mattered while its rule was UNCERTAIN, as it is for the whole of a long `for` after a restore, or while the failing site is missing. It also mattered when the incident went on under other labels:
as a partial finding, with `paged_as`, or with labels that the rule had been given since.

**The fix.** The leader repeats a page of one of its rules or groups that is not known to be SAFE, once nobody has repeated it for half of its lifetime. The page must have the labels that the rule
gives now, or a link to this fleet. The wait keeps the leader from touching another fleet's alerts, and from reviving one that it has just resolved.

**The test.** `a_page_that_the_store_has_forgotten_is_kept_from_lapsing_until_it_is_safe`.

**What it cost.** Nothing. A forgotten page with labels that its rule no longer gives still ends by lapsing, up to 15 minutes after it is SAFE.

**Review.** It was read for a page that stays open for ever. One is repeated only while its rule exists and its subject is not SAFE, as any page stays open. With labels that the rule no longer gives, it needs 15 minutes of SAFE
at most to lapse, so it outlasts a rule that fires every few minutes. That was not run.
