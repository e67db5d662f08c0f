# One frame of a site's stream may take a gigabyte at the leader

**Open.** Found by [the review of the changed tests](../outside-check-of-the-ledger.md#the-review).

A report's memory used to be bounded by its site's allowance. A ledger's frame is decoded under one bound of 1 GiB, `FRAME_MEMORY`, which has to hold a first update of millions of keys.
So a site that has been broken into can make the leader take that much for a moment. The bound should follow the credit that the site was granted.

**The tests** that a report cannot claim much memory, and that a site which is flooded under many rules is not missing, went with the streams of names. They are in da35922e, and have no equal yet.
