# `tail` exited for good on a batch that was too large for the site

**Open** only for a kill amid a batch's parts, with lines then deleted. `tail` no longer exits, as it does at 010f926.

Found by a tester of the clients and connectors, on real processes.

**How it showed.** A site with `--max-body-size 2MiB` was down for 3 s. `tail` then exited at each of 15 starts, and a rule with a limit of 25 errors stayed SAFE through 1,500.

**The cause.** A backlog makes a batch of 1 MiB of lines, which is up to 4 MiB as JSON. `tail` took a 413 for final, and the batch was saved, so each start sent it again.

**The fix.** It sends such a batch in halves, and halves those if need be. Each half has a key of its own, made from that of the whole. A single line that gets 413 is skipped, with an error.

A 413 does not say that the site lacks the batch: it may have taken it before a restart with a lower limit. And after a crash, a site with a higher limit must not take the whole on top of a half.
So `tail` first sends an empty body under the key of the whole. The site answers a key as it did the first time. If the answer counts lines, the batch is in. If it counts none, the halves stand for it, in this run and any later one.
Nothing new is saved in `--state`, and the site is unchanged.

**What was not done.** Choosing a smaller batch under the same number would count lines twice if the site had the larger one, and leave lines out the other way round.

**The cost.** A split takes one more request, and two more of the site's keys. Each 413 adds to the site's rejected records, so the first backlog of a run can open a ticket although no line is lost.
A 200 whose body cannot be read is now followed by a retry, since only the body tells what was taken.
If `tail` is killed amid the parts, and lines of that very batch are deleted from the log before it starts again, the halves shift, and up to as many lines can be left out or count twice.

**The tests.** `a_backlog_that_is_too_large_for_the_site_goes_in_parts_and_only_an_overlong_line_is_skipped` and `a_batch_counts_once_whatever_size_the_site_takes`. Both fail without the fix.

**What is left.** The halves shift after a kill and a deletion, as above. That is a [known issue](../README.md#known-issues), and `checks/odd_input.py NEW_FOLDER split-batch` shows it: with 100 lines of the first half deleted, 50 others of 1,000 were left out.
