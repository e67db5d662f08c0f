# Listing the value that was "other" muted a rule for silent keys

**Fixed.** A doubt about silent keys is a [gap](../gaps.md) that lies before the window, so it leaves no part of it uncovered and withholds no page.
The test is `a_doubt_about_silent_keys_alone_is_told_apart_over_a_long_window`.

What follows was written while it was open.

Found by a tester of the core, on real processes. `010f926` passes the case with a short window. The long one was not run on it.

**How it showed.** A rule had `count()` with `below`, by a category. An edit listed "images", which had made up all of "other". The rule stayed UNCERTAIN with `short_log` for an hour after its window was whole.
With a window of 601 s, an origin that died in that hour paged nobody.

**Causes.** There were two.

1. The site could not translate the old key "other", so it waited for that key's next record. None came, since those records were now "images".
2. `short_log` can mean that a window lacks records, or only that a silent key may be missing. Over more than 10 minutes the leader cannot tell which, and [withholds a total](new-field-pages-everyone.md).
   So any doubt about silent keys lost pages, also after an edit of `where` or a start without a checkpoint.

**Fix.** A record of any key that was part of "other" now ends the wait, as one of "other" itself already did. A value that was listed all along does not.

**Cost.** If "other" was made of several values, one that has no record after the edit is not remembered once another has had one. No site ever knew it by name.
While it waits, a site walks the rule's keys twice a second. A checkpoint does not hold the old list, so a restart in that wait leaves the doubt for `forget_after`.

**What was tried for the second cause.** In `b2698609`, a site whose long window was whole gave a new caveat in place of `short_log`, and the leader paged on the sums.
No existing caveat would do: `lost_input` opens a ticket for a fault that did not happen, and `filling` makes every cut void.

**Why that was undone.** A keyed update writes its caveat by other code than a report, so the new one went out on older links too. A tester who tried to break the fix saw a coordinator of `010f926` close those sites' links again and again.
They were missing for every rule, and an unrelated incident paged nobody. The fix needs a new wire version, with the older caveat put into every update and piece on an older link.

**Tests.** `listing_the_value_that_was_other_leaves_no_doubt_once_it_has_a_record` fails without the fix. `a_doubt_about_silent_keys_alone_is_told_apart_over_a_long_window` is expected to fail.
