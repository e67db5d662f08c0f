# Slow readers of a site's sums filled its memory

**Fixed.**

Found by a reviewer who [attacked the fixes for tokens, disks, links and readers](../attacks-on-the-edge.md).

**How it showed.** At a site with 100,000 keys, 3,000 connections asked for `/v1/sums/RULE` with gzip and read nothing. The site went from 59 MiB to 796 MiB. Without gzip, slow readers that each began at another tick took 1 MiB each.

**Cause.** The [bound on unread answers](readers-exhaust-memory.md) covered only those of a known length. These are made as they are read, so each held a compressor and the table of its tick.

**Fix.** Such an answer says how much it holds, and waits within the same 128 MiB. The first attack now takes the site to 220 MiB, connections included.

**Test.** `site::groups::readers_that_stop_in_the_middle_of_the_groups_cannot_fill_the_sites_memory`.

**Cost.** A site makes one piece of these answers at a time. Readers of one tick are each charged for its table although they share it, so a dozen scrapes at once of tables with 100,000 keys can cut off the slowest.
