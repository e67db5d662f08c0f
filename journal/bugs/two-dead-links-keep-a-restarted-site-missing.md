# Two dead links keep a restarted site missing

**Fixed.** A site's greeting names its incarnation, and the leader leaves a process's own links out of the count of its rivals. The plan `two-dead-links-keep-a-restarted-site-missing` passes.
The first try failed it, since the dead link had been made to ask for the time, before the process had an incarnation. Such a link now counts for nobody.

The greeting does not settle the objection below by itself: a paused process beside a clone whose link carries nothing still looks the same. But the leader already believed such a clone if its dial was lost, and now does so if its link dies just after the greeting.
Both need the way to the leader to stay cut while a probe on every route goes unanswered, and the duplicate shows when the paused process wakes. What the greeting adds to simply allowing two links is that two links of other processes still keep the name.

## Before that

**It was open.**

Found by a sweep of the simulator.

**How it shows.** In seed 950197218 a site loses power and restarts, and the leader is cut off from it just as the new process has made a link. The standbys hear the site all along. It is missing for 2.7 s after its restart,
and with one more site cut off, SAFE comes 0.27 s late. The lease is only 3 s, so the checker calls that wrong.

**The cause.** The leader holds two links in the site's name: the old process's, which nobody closed, and the new one's, on which no report ever came. A new process is not believed while there are two, since the old one may be alive.
The links time out after 2 s.

**What was tried.** A process that has only ever been heard through standbys is already believed beside one link. Allowing it two mends the seed and its plan. It was not kept, because the leader sees just the same when the old process is paused
and a clone's link has lost a few packets. The clone would then be believed while the real site's link is open, which risks a wrong answer to save a late one.

**What is left to try.** A link could say which process made it, so that the leader can leave the new process's own out of the count. That needs a new wire version.

**The test.** The plan `two-dead-links-keep-a-restarted-site-missing` is marked as a known failure.
