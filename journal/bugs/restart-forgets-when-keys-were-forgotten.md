# A site's restart often left `audit` with no verdict on a forgotten key

**Fixed.** Found by CI, in which `the_safe_of_a_forgotten_key_matches_and_its_site_denies_having_forgotten_it_sooner` failed once. With 40 copies at once it failed 30 times in 160.

**How it showed.** After a site's restart, `audit` of the SAFE of a forgotten key exited with 3 for good, however long before the restart that change was. It gave no wrong verdict.

**The cause.** A site [saves which silent keys it had at each beat](audit-cannot-judge-a-forgotten-key.md). A beat that is older than the last saved one was taken for a clock that had been set back, and began the history anew.
But every start seals the last 3 s once more. So the history was lost whenever the site was back soon, and the old process had saved a later beat than the first of those. The test restarts its sites just after a beat, which is seldom saved yet.

**The fix.** After a start, a beat that is up to 3 s older than the last saved one is known already, and is passed over. An older one still begins the history anew, as does any step back within one process.

**Cost.** None. The file is as it was.

**Siblings.** The other reader of those ticks was [the leader, from an old disk](old-disk-answers-for-a-tick-before-its-start.md). A fill of the rule's table still begins the history anew, on purpose.

**The test.** `the_ticks_that_a_start_seals_again_leave_audits_what_was_known_of_silent_keys` fails every time without the fix. The test of real processes is unchanged, and passed 200 times of 200 with 40 copies at once.
