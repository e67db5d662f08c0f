# A token that was commented out stayed good

**Fixed.**

Found by a reviewer who [attacked the fixes for tokens, disks, links and readers](../attacks-on-the-edge.md).

**How it showed.** By reading how tokens are withdrawn. An operator in a hurry puts a `#` before a stolen token's line in `token-hashes.txt`. The node logged an error, and went on accepting that token.

**Cause.** The line was a mistake in the file, and a node keeps the last good list.

**Fix.** A line that begins with `#` is a comment. A list with any other mistake, or that names no token at all, is still refused with an error in the log, since it may be half copied.

**Test.** `a_token_that_is_commented_out_is_withdrawn`.

**Cost.** None.

**Attacked.** If every token was commented out, the list counted as empty, and so all of them stayed good. Such a list is now taken, and `the_only_token_can_be_commented_out_too` shows it: without that fix it fails with "it is empty".
`safezone certs renew` brought such a token back, which is [fixed too](revocation-has-gaps.md). An earlier release refuses a list with a comment, so delete the line before a rollback.
