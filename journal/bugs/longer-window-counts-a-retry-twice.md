# A retry counts twice after a window is lengthened

**Fixed.** This covers `longer_window_counts_a_retry_twice`.

Found by the outside review of `010f926`.

**How it showed.** A site forgot a batch's key, a longer window brought the batch back from the log, and its retry was taken as new. `sum(x)` doubled and paged.

**The cause.** Keys went before their batches did, and a retry's age was held against the present window, and not against the keys that the site had.

**The fix.** While there is room, a key stays for as long as the log has its batch, so even a retry that does not give its age gets the first answer.
The site also saves in `state` the newest tick whose key it has forgotten, before it forgets it. A retry from then or earlier gets 410, after a restart too.

**The test** is `a_retry_does_not_count_twice_after_the_window_is_lengthened`.

**The cost.** Keys are kept up to a minute longer, and a site that is forgetting keys saves `state` once a second more. The new field is optional, and the earlier release ignores it.
