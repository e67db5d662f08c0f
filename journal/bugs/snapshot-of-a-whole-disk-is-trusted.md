# A site that started on a snapshot of its whole disk was trusted

**Partly fixed.** Found by the outside review of a8ed07c0. Its script leaves the file `reached` as it was, and so passed once that existed. A true snapshot takes that file back too.

**How it showed.** With no coordinator running, a site or a member took 150 records and was started again on a snapshot from before them. The rule was SAFE.

**Cause.** Only the leader and the partner remembered how far the log had come.

**Fix.** The shippers remember too. An answer to a named source has a `receipt`, with the log, the position and the start of the engine that gave it, and `tail` and `scrape` repeat it in each request. A site that started later and with a shorter log reports `lost_input`. A partner that returns [ends that](loss-outlasts-its-batches-return.md).

**Test.** `a_source_shows_a_site_that_its_disk_is_old_although_no_coordinator_knows_better`.

**Cost.** About 50 bytes in each request and answer.

**What cannot be told apart.** Take a snapshot while no coordinator runs. In one history the site then takes nothing, and in the other 150 records from a shipper that has no name, or that has since restarted. The machine loses power, and starts on the snapshot.
Every byte that the site, its shippers and the coordinators hold is the same in both. The first is every loss of power, and a doubt there would hold back the site's pages for a window. The same holds in the moment before a source's first request.

The receipt was at first in the answer's body. It names the process, so a repeat after a restart got another answer than the first, and two tests on real processes failed. It is now a header.
