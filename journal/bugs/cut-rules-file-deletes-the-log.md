# A site whose `rules.toml` was cut short deleted its log

**Fixed.** The file is checked against its saved hash.

Found by a tester of the operator's tools, as `cut_rules_file_deletes_the_log`.

**How it showed.** The file was cut to nothing, and the site started with no coordinator. It removed segments that were still in the window.

**The cause.** Any text that parsed was trusted, and no rules need no log.

**The fix.** `rules.hashes` is now written before the rules. A text that it lacks is treated like an unreadable file.

**The test.** `saved_rules_that_are_cut_short_give_way_to_those_of_the_log`.

**The cost.** Editing that file by hand no longer has any effect.
