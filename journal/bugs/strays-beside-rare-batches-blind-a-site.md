# Stray lines beside rare batches keep a site UNCERTAIN

**Open.** Found by a tester of the fixes, with `strays 15 junk`. ff81bee6 is right.

**How it shows.** One shipper sends 2,000 good records every 15 s, and another two malformed lines a second. Once a failure has ended, its rule is UNCERTAIN with `input_blocked`, and its page stays open. Batches every 10 s or less are not affected.

**Cause.** [Rejected records](rejected-records-resolve-a-page.md) are weighed against only the last 10 s, so between batches the strays are most of the input.

**What was tried.** Nothing: there was no time. The last good batch could be remembered for twice the pause before it.

**Test.** `stray_lines_beside_a_shipper_that_sends_every_15_s_blind_no_site` is expected to fail.
