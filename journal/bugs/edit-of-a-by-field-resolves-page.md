# Listing the value that fails as "other" resolves its page

**Fixed.** [Make before break](../edits.md#make-before-break): the old keys decide while the new ones wait out their `for` unseen, so the new key pages just before "other" resolves. The doubt described below is gone.
The stories in `listed_values.rs` show it, also across a failover, and so does `the_value_that_was_failing_as_other_pages_as_soon_as_that_resolves` on real processes.

## Before that

Found by a tester of the core, on real processes.

**How it showed.** A rule by `origin`, with a window of 5 s and `for = "20s"`, fired for "other". An edit listed "images", the value that was failing. A window later the page resolved, and the rule was SAFE for all of `for` while every request to images failed.

**Cause.** The leader carries alerts through an edit by their keys. "Other" drains and recovers. "Images" is a key with no past, so it was SAFE and pending.

**Fix.** If some key fires or is pending when an edit changes what the keys mean, the rule's past counts as unknown, as it does after a restore. That is so if a value of a field in `by` is listed or no longer listed, or its `decimals` change.
A key that is then found across is UNCERTAIN with `unknown_past` until it fires or is back. Nothing is held back, and every page comes when it did before.

**Cost.** A key that truly crosses within a window of such an edit is UNCERTAIN too, where it was pending. Calm keys say `unknown_past` for up to a heartbeat. The doubt is stored with the key's first finding, so a takeover in the moment before that loses it.
The leader does not ask whether the key that waits is one that the edit splits. So an edit while any key is pending opens `SafezoneUncertain` for 5 to 6 s, as a tester of the fix showed. `listing_a_value_casts_no_doubt_if_only_a_listed_one_is_pending` is expected to fail.

**What is still open.** The page for "other" resolves once its window has drained, and the new key pages only after its `for`. If that is longer than the window, no page is open in between.
The leader cannot tell which new key has the old one's records. To let each new key that is across fire at once would page early for one that has only just crossed.
To keep "other" firing would hold back a true resolution, and [fixes of that kind](../testers.md#what-the-fixes-broke) have lost pages. Neither was built.
