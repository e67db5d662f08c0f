# Stray lines beside rare batches keep a site UNCERTAIN

**Fixed.** Found by a tester of the fixes, with `strays 15 junk`. ff81bee6 is right.

**How it shows.** One shipper sends 2,000 good records every 15 s, and another two malformed lines a second. Once a failure has ended, its rule is UNCERTAIN with `input_blocked`, and its page stays open. Batches every 10 s or less are not affected.

**Cause.** [Rejected records](rejected-records-resolve-a-page.md) are weighed against only the last 10 s, so between batches the strays are most of the input.

**What failed.** A batch that followed a pause of over 10 s was spread over twice that pause, and rejected records had to outweigh its share. That mended all but the first pause.
But a tester of the fixes showed with `burst-hides-rejection` that one large batch then kept a site SAFE for 52 s while it rejected everything, in place of 12 s. A wrong SAFE is worse than doubt, so it was undone.
`a_large_batch_after_a_pause_does_not_hide_that_the_input_after_it_is_rejected` guards against that.

**Test.** `stray_lines_beside_a_shipper_that_sends_every_15_s_blind_no_site` was expected to fail.

**The later fix.** [Sources now say what they cover](../sources.md). Rejected lines must also outnumber their source's last good batch, taken as 30 to 1,000 records, so a large batch hides little. That test passes.
