# `tail` skipped a batch after a long stop, or a file with another's first 4 KiB

**Fixed.** A file that may be a copy or new is reported as a loss: `a_file_without_times_that_may_be_a_copy_of_a_deleted_archive_is_a_hole`. [The connectors](../connectors.md) has the design. What follows is from before that.

A site keeps each shipper's last batch, and `tail` compares whole files.

Found by the outside review of ff81bee6, as `tail_skips_a_batch_after_a_long_stop`.

**How it showed.** The reference listed both as lines that are left out. By reading, a wall clock that had stepped ahead made a short stop look long.

**The cause.** A site forgot a shipper with its window, and then went by the age that the shipper claimed. Files were compared by their heads alone.

**The fix.** The file `shippers` has the last batch of each shipper that gives digests. It is saved before the log loses a batch that it lacks. The claimed age matters only if that file was lost or is full. After a time unwatched, a file that begins as an open one does is a copy only if one of the two holds the other's end. A batch that gets no answer in 30 s goes in parts, so that many `tail`s on a narrow line finish some; that part has no test.

**The test.** `a_shipper_that_gives_digests_learns_what_became_of_its_last_batch_however_long_ago_that_seems` and `a_file_that_only_begins_as_another_does_is_no_copy`.

**The cost.** One small file is written every few minutes. Lines without times that were in flight count when `tail` returns, as the rest of its backlog always did.

**Files that `tail` is done with.** It notes the end of each that is not compressed, and compares with those that are still on disk. The tests are
`a_file_without_times_is_read_although_a_finished_one_began_with_the_same_4_kib` and `a_finished_file_without_times_is_not_sent_when_it_is_compressed_or_copied_during_a_stop`.
Noting an archive's end would inflate every one at the first start. So of an archive that has since been deleted only the head is known, and only a later time tells another file from it.

`a_file_without_times_is_read_although_a_deleted_archive_began_with_the_same_4_kib` shows what is left, and is expected to fail.
