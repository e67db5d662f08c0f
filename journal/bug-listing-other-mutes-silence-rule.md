# Listing the value that was "other" muted a rule for silent keys

**Fixed.**

Found by a tester of the core, on real processes. `010f926` passes the case with a short window. The long one was not run on it.

**How it showed.** A rule had `count()` with `below`, by a category. An edit listed "images", which had made up all of "other". The rule stayed UNCERTAIN with `short_log` for an hour after its window was whole.
With a window of 601 s, an origin that died in that hour paged nobody.

**Causes.** There were two.

1. The site could not translate the old key "other", so it waited for that key's next record. None came, since those records were now "images".
2. `short_log` can mean that a window lacks records, or only that a silent key may be missing. Over more than 10 minutes the leader cannot tell which, and [withholds a total](bug-new-field-pages-everyone.md).
   So any doubt about silent keys lost pages, also after an edit of `where` or a start without a checkpoint.

**Fix.** A record of any key that was part of "other" now ends the wait, as one of "other" itself already did. A value that was listed all along does not.
If a long window is whole, the site says `LacksKeys` in place of `ShortLog`, and the leader pages on the sums. Clients and the store still see `short_log`. Nothing more is held back than before.

**Cost.** Wire version 6, which is new in this release, has one more caveat. An older link carries `ShortLog` for it, so the page is still withheld until the upgrade is over.
No existing caveat would do: `lost_input` opens a ticket for a fault that did not happen, and `filling` makes every cut void.
If "other" was made of several values, one that has no record after the edit is not remembered once another has had one. No site ever knew it by name.
While it waits, a site walks the rule's keys twice a second. A checkpoint does not hold the old list, so a restart in that wait leaves the doubt for `forget_after`. Silent keys page meanwhile.

**Tests.** `listing_the_value_that_was_other_leaves_no_doubt_once_it_has_a_record` and `a_doubt_about_silent_keys_alone_is_told_apart_over_a_long_window` fail without the fix.
`a_silent_key_pages_over_a_long_window_if_only_other_silent_keys_are_in_doubt` shows the leader's side.
