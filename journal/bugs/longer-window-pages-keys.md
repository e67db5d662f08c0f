# A longer window paged for every healthy key of a total that fires `below`

**Fixed.**

Found by a tester of the core, on real processes. One run of the same case did not show it at `010f926`.

**How it showed.** A rule had `rate()` by customer with `below = 90`, and traffic was a steady 100 a second. Its window was lengthened from `1m` to `10m`.
Every customer paged as a partial finding, with a rate of 62, although nothing had failed.

**The cause.** `short_log` means two things for such a rule: that its window lacks records, or only that it may have forgotten a silent key. The second can last for hours, and must not keep a real drop from paging.
The leader took it to be the second whenever the window was 10 minutes or less, as though every log reached back that far. A log is kept only for the longest window and `--audit-retention`, which was 6 minutes here.

**The fix.** Only the site can tell the two apart. If the window of such a rule lacks records, the site now says `filling`, on which no leader pages. `short_log` then does mean what the leader takes it to.
A new caveat would have read better, but needs a new wire format. Keeping every log for 10 minutes would not have covered a log that is over `--max-log-size`.

**The cost.** For up to 10 minutes after such an edit, the rule is UNCERTAIN with `filling`, pages for no key, and gives no key's value. A rule whose window is over 10 minutes did not page then either.
A site that still runs an earlier release says `short_log` as before.

**The test.** `a_total_by_key_is_filling_while_its_longer_window_reaches_beyond_the_log` fails without the fix.
