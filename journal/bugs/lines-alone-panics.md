# `lines()` as a whole value aborted the program

**Fixed.** Found by a tester of the connectors' fixes, and caused by abeabd31. Its script is `lines_alone_panics`.

**How it showed.** The coordinator that took such a rule died.

**The cause.** It was compiled as a statistic with an argument.

**The fix.** It became a formula, as `count()` is. [The function has since gone](import-during-an-upgrade-cuts-off-old-sites.md).

**The test** is `lines_count_once_whatever_their_weights`.
