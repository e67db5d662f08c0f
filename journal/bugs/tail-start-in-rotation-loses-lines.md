# `tail` gave up a file that was renamed while it listed the rotations

**Fixed.**

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** `tail` started just as a rotation shifted the numbered files. It warned that a file was gone, and never sent the rest of it, although it was there as `access.log.2`. The race lasts about a millisecond.

**The cause.** It read the names in the directory and then opened each. A file that was renamed between the two was missed, and one listing was enough to give a file up for good.

**The fix.** It reads the names and their inodes again after it has opened the files, and starts over if they have changed. The fiftieth listing is taken as it is, so that a directory that never rests cannot stop the log from being sent.

**The test.** `a_listing_has_every_file_although_a_rotation_shifts_them_meanwhile`, which fails without the fix. It renames the files between the two steps, so it does not depend on timing.

**What it cost.** Each listing reads the directory twice, and waits 5 ms before it starts over.
