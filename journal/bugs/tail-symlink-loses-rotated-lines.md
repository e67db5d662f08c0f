# `tail` did not find the rotations of a log that it was given by a symbolic link

**Fixed.**

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** `tail` followed a link to the log, and was stopped while the log was renamed to `access.log.1`. It warned that a file was gone. The site took 200 of 300 lines, and a rule was SAFE over the 100 errors. Under `copytruncate` a running `tail` lost the unsent lines too.

**The cause.** It looked for rotations only beside the link, and under the link's name.

**The fix.** It looks there as before, and also beside each file that the link leads to, under that file's name. The link is read at each listing, and may lead nowhere, as it does in the middle of a rotation.

**The test.** `the_rotations_of_a_linked_log_are_found_beside_its_target`, which fails without the fix. `a_link_that_is_moved_on_to_each_new_file_loses_and_doubles_nothing` covers the other way of rotating a link.

**What it cost.** One more directory is listed for each link. A link no longer hides [another log that is named like a rotation](tail-sends-sibling-log.md) of its target. If the link itself is pointed elsewhere while `tail` is down, the old target is still found only if it is named like a rotation.

A link also no longer hides [the edits for which a rotated file is sent again](tail-resends-masked-rotation.md), such as a mask of `127.0.0.1`. That is new for a linked log. The fix was kept, since it ends a loss of lines at ordinary rotations.
