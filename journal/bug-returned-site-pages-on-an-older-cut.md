# A key fires again on an older cut when its region's only site is retired and added again

**Open.** The plan `returned-site-pages-on-an-older-cut` is a known failure. It came from seed 880002373.

**How it showed.** A key of a rule by customer and region was firing. The region's only site was retired, which resolved the key on a cut of no site. The site was added again 0.6 s later,
and the key was FIRING on a cut from 0.3 s before the one that had resolved it. That cut is true, but the key's cuts are out of order.

**The cause**, from reading the story. The region's new monitor looks back to the last beat, and seems to know nothing of the tick at which the region's last monitor ended.

**What was tried.** The [fix for takeovers](bug-takeover-pages-on-an-older-cut.md) does not mend it. Nothing else was tried.
