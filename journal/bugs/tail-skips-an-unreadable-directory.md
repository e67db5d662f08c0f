# `tail` passed over a directory that it could not read, and over all beneath `**`

Found by the outside review of a8ed07c0.

**How it showed.** Under `sites/*/access.log`, a new site's directory had the mode 0750. Its failures were never sent, nothing was logged, and the rule was SAFE. Under `logs/**`, only the logs at the top were followed.

**The cause.** The errors of `glob` were dropped, and `glob` itself takes a name that it may not look up for one that is absent. The stars at a pattern's end were trimmed to one.

**The fix.** `tail` walks the pattern itself, and any error but absence is a failure: a first start refuses, and a running `tail` says that it is down while it goes on sending the other logs. Only `lost+found` is left out.
The same kind had four more members: a pipe that matches, a name that is not UTF-8, a link whose target appears later, and a missed rotation that cannot be read.

**The tests** are in `connectors/src/tail/tests/unread.rs`.
