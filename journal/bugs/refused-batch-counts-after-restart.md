# A batch that was refused counted after the site's restart

**Fixed.** It showed after a restart, and after a power loss on a disk whose `fsync` fails. `010f926` has both.

Found by a tester who checked a record of clients' requests against the promises.

**How it showed.** A site's disk gave errors for `fsync` and `ftruncate`. A batch of 100 errors was refused with 503, the site was restarted on the mended disk, and the shipper sent the batch again with no key.
A rule with a limit of 150 fired at 200.

**The cause.** The site answered 503 although it had not been able to cut the batch off its log. The next start found an intact frame, and nothing that said that it had been refused.

**The fix.** No site can make a refusal durable on a disk that takes no writes, so it no longer claims one. If a batch was written whole and could not be cut off, the site closes the connection with no answer,
which has always meant that the batch may have been logged. A batch that was cut off, was written only in part, or came later and was never written, is refused as before. All of them count toward `input_blocked`.

**The cost.** The shippers of that one write see a closed connection in place of a reason; the site's log and `/readyz` have the reason, and its metrics count a 503. A retry without a key can still count twice, as after any lost answer.
A proxy in front of the site turns the closed connection into its own 502.

**What failed.** For a while the site still answered 503 if the cut was made and only its `fsync` failed, since no restart of the process finds such a batch. A power loss can, if the failing disk kept
the batch and not the cut. A refusal is now given only once the cut is durable. `while_a_failed_batch_cannot_be_removed_its_tick_is_not_sealed` required the 503, and so required the bug. It now requires no answer
for the batch that was written, and the 503 with its reason for the next.

**The tests.** `a_batch_that_cannot_be_cut_off_the_log_is_not_said_to_be_refused` fails without the fix, and so does `a_refused_batch_does_not_count_after_a_power_loss_that_undoes_its_cut`. `a_withheld_answer_closes_the_connection_without_a_byte` covers the HTTP server's part.
