# The 257th edit of a store that was behind acted as `store confirm`

**Fixed.** No release has it, since none knows that a store is behind.

Found by a tester of the operator's tools, on real processes.

**How it showed.** A backup that lacked an edit was restored, and the fleet was labelled again with one `sites label` after another. At the 257th edit the sites gave up their rules for the store's old ones,
although the status still said `store_behind`. A failing customer's acknowledged batch was then logged without its key, and paged nobody once the store was mended.

**The cause.** A store lists 256 editions, and takes all from before the oldest for known. After a restore the listed ones are later than the lost one, so that came to count as known too.

**The fix.** While the store is behind, dropping an edition from the list makes nothing known. The edit that mends the store catches up, and so does `store confirm`.

**What it cost.** A site that is away for over 256 edits while the store is behind is taken to be ahead of it until then. If it had followed one of those edits, the store may need `store confirm` after it is mended.

**The test.** `no_number_of_edits_confirms_a_store_that_is_behind`.
