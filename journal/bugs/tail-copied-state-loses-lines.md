# Two servers with copies of one `--state` lost each other's lines

**Fixed.** Each batch carries a `Batch-Digest`. The site answers another digest under the same name and number with 409, and that `tail` takes a new name. `a_clone_that_sends_under_the_same_name_and_number_costs_no_line` tests it. At ff81bee6 digests were only in memory, so a restart of the site between the two clones' first batches cost one batch. They are now in the log and the checkpoint, at 8 bytes a batch, and `another_shippers_batch_is_no_repeat_whatever_its_body_and_after_a_restart` tests that. See [following a log](../tail.md#a-log-only-grows).

## As it stood at 1a9b12ab

It was open only for a machine that is cloned with its memory. It is fixed for a copy of the disk. Commit 010f926 has both.

Found by a tester of the clients and connectors, on real processes.

**How it showed.** Two servers were cloned from one image, and wrote in turn. Of 420 lines the site took 220. All 200 errors of the second were lost, the rule stayed SAFE, and there was no warning.

**The cause.** The name of a `tail`'s stream of batches was kept in its state for good. So both sent other lines under the same name and number, and the site answered the second as a repeat.
`tail` took a new name only on a 409, for which the other has to be two batches ahead.

**The fix.** Each run draws a new name when it chooses its first new batch, and saves it with that batch. A batch that was in flight goes first, under its old name, so a crash doubles nothing.

**What was not done.** Taking a new name when a first attempt is answered as a repeat needs a new field in the answer, and would miss a retry.

**The cost.** A site holds one more key for each start of `tail`, for as long as its longest window. A state that is put back by one batch now sends that batch's lines again, as one that is put back further always has.

**The test.** `two_servers_that_were_cloned_with_the_state_share_only_the_batch_that_was_in_flight` fails without the fix.

**What is left.** A machine that is cloned with its memory has the same run of `tail` twice, and so the same name. The [guide](../../docs/guides/ingest.md#a-site-that-is-20-servers) says to restart it.
`two_servers_that_were_cloned_with_their_memory_send_their_own_lines_under_their_own_keys` shows it, and is expected to fail. It copies the follower's memory within one process; no machine was cloned.

Three cures were weighed, and none is safe:

- A new name for each batch takes up to ten of the site's keys a second for each `tail`. Under a window of a day, five servers would use up `--max-keys`.
- A new name whenever a first attempt is answered as a repeat counts a batch twice behind a proxy that retries.
- Numbers that rise by a random step would give the clone that is behind a 409, and so a new name. But the one that is ahead can overtake a batch whose answer was lost, which then counts twice, and two steps can be equal.
