# Short lists of unwatched keys took the room of a long one

**Fixed.** It came with [the lists for each region](key-is-doubted-for-another-region.md), and was never released.

Found by a reviewer who tried to break the fix for [keys that were doubted for another region](key-is-doubted-for-another-region.md), by reading.

**How it showed.** A reviewer found it by reading. With a large flood in one region and small ones in eight others, the large list became "any key". Every calm key of that region was then UNCERTAIN, though one list for the whole rule had fitted.

**The cause.** A view has 8 MiB for such lists, which were shared evenly among them all, however short.

**The fix.** The rules' own lists share the room as before. Those of regions get what is left, and a region whose list does not fit goes by that of its rule.

**The test.** `the_lists_of_small_regions_take_no_room_from_a_large_flood`, which fails without the fix.

**What it cost.** Nothing.
