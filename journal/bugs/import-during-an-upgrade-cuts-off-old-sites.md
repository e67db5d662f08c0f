# An import during an upgrade cut off the old nodes

**Fixed.** Found by a tester of the connectors' fixes, and caused by abeabd31. Its script is `import_during_an_upgrade_cuts_off_old_sites`.

**How it showed.** Sites of ff81bee6 were missing for every rule, and such a standby answered 503.

**The cause.** They cannot compile `lines`.

**The fix.** The function is gone. A total of the field `__line__` takes its place, which they compile to the same sums. They weigh it, so at such a site a series that stands still seems absent.

**The test** is `comparisons_keep_their_meaning_at_the_limit`, which pins the spelling. Only the script runs the old release.
