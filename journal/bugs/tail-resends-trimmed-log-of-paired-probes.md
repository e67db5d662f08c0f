# `tail` sent a trimmed log again if its last lines came in pairs

**Fixed.** After a break the lines' times say where the new ones begin. `deleting_lines_from_a_log_with_times_loses_and_doubles_nothing` tests it. See [following a log](../tail.md#a-log-only-grows).

## As it stood at 1a9b12ab

It was open for a log whose last lines are mostly repeats, which is older. The rest is fixed: it came with [the fix for a burst of retries](tail-drops-burst-at-rotation.md), and was in no release. `010f926` sends such a log again too, for an older reason.

Found by a tester who tried to break the fix for the burst of retries, on real processes.

**How it showed.** A quiet server's last 1,024 lines were nearly all health checks, from two checkers behind one address. After `sed -i 1,100d` the site had taken 8,146 lines of 4,123,
and a rule with a limit of 25 fired on 20 errors. In random stories, logs of 10 to 100 lines with only a few repeats were sent again as well.

**The cause.** A file that begins otherwise than the old log was a copy only if it had eight lines that came just once there. A line that came twice counted for nothing, however many different ones followed in order.

**The fix.** A line counts if it came for the first time after the one before it came for the last. Pairs with their own times do that, and retries that take turns within a second do not.
Eight such lines make a copy. So do three, if the file has no other known line.

**What was not done.** Counting any eight different lines in their order would take a new log for a copy when a dozen clients retry in turn. The burst's test now has that case.

**The cost.** If clients repeat three or more requests one after the other, each several times, and do the same in the same order and the same second after a rotation, those lines are left out.
A log that is trimmed to a few lines that take turns still counts twice.

In the tester's 300 random stories of trims, edits and rotations, 54 had doubled more lines than before the burst's fix. Now none does.

**What is left, and is older.** If half or more of the last 1,024 lines are repeats, `tail` takes the log for one without times, and does not look for its lines in a file that begins otherwise.
Many of its decisions rest on that limit, and moving it was not tried. `a_trimmed_copy_of_a_log_whose_last_lines_all_come_twice_is_not_sent_again` is expected to fail, and shows it.

**The test.** `a_trimmed_copy_of_a_log_whose_last_lines_come_in_pairs_is_not_sent_again` fails without the fix.
