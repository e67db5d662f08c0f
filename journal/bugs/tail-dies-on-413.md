# `tail` exited for good on a batch that was too large for the site

**Fixed.** The batch in flight is kept beside the state, so no edit can shift its parts. `a_batch_in_flight_goes_again_as_it_was_although_an_edit_deletes_and_rewrites_its_lines` tests it. See [following a log](../tail.md#a-log-only-grows).

## As it stood at 1a9b12ab

It was open only for a kill amid a batch's parts, if an edit then both deletes and rewrites its lines, or deletes some of many that are alike. `tail` no longer exits, as it does at 010f926.

Found by a tester of the clients and connectors, on real processes.

**How it showed.** A site with `--max-body-size 2MiB` was down for 3 s. `tail` then exited at each of 15 starts, and a rule with a limit of 25 errors stayed SAFE through 1,500.

**The cause.** A backlog makes a batch of 1 MiB of lines, which is up to 4 MiB as JSON. `tail` took a 413 for final, and the batch was saved, so each start sent it again.

**The fix.** It sends such a batch in halves, and halves those if need be. Each half has a key of its own, made from that of the whole. A single line that gets 413 is skipped, with an error.

A 413 does not say that the site lacks the batch: it may have taken it before a restart with a lower limit. And after a crash, a site with a higher limit must not take the whole on top of a half.
So `tail` first sends an empty body under the key of the whole. The site answers a key as it did the first time. If the answer counts lines, the batch is in. If it counts none, the halves stand for it, in this run and any later one.
The site is unchanged.

**What was not done.** Choosing a smaller batch under the same number would count lines twice if the site had the larger one, and leave lines out the other way round.

**The cost.** A split takes one more request, and two more of the site's keys. Each 413 adds to the site's rejected records, so the first backlog of a run can open a ticket although no line is lost.
A 200 whose body cannot be read is now followed by a retry, since only the body tells what was taken.

**The tests.** `a_backlog_that_is_too_large_for_the_site_goes_in_parts_and_only_an_overlong_line_is_skipped` and `a_batch_counts_once_whatever_size_the_site_takes`. Both fail without the fix.

## The halves shifted after a kill and a deletion

**How it showed.** In `checks/odd_input.py NEW_FOLDER split-batch`, `tail` is killed once the site has the first half of 1,000 lines, and 100 of those are deleted from the log. After the restart, 50 others were left out.

**The cause.** The halves are cut by count. The batch now had 900 lines, so 50 of the second half moved into the first, which the site answered as a repeat.

**The fix.** `--state` notes how many lines a batch had when it was chosen, and the files beside it already have a hash of each. If the batch in flight has fewer after a restart, it is matched against those hashes,
and an empty line stands in for each that is gone. A site steps over empty lines, so every line stays in its part. No line is ever removed by this.

**The cost.** The state has one new field, which earlier releases ignore. The batch is sent as it is, and its halves can shift as before, if an earlier release chose it, if the hashes could not be written,
or if the edit also rewrote or added lines in it. Among lines that are alike byte for byte, the later ones are taken for the deleted, so none counts twice, but as many can be left out as were deleted, where it used to be half as many either way.

**The tests.** `a_batch_that_is_sent_in_parts_counts_once_although_some_of_its_lines_are_deleted` fails without the fix. `the_lines_of_a_batch_in_flight_keep_their_places_through_two_deletions_and_restarts` covers a second kill.

**What is left.** A rewritten line has no hash to be matched by, so nothing says on which side of it the others were deleted. That is a [known issue](../../README.md#known-issues).
`the_lines_of_a_batch_in_flight_keep_their_places_although_an_edit_deletes_some_and_rewrites_another` shows it, and is expected to fail.
