# After etcd was restored, every finished incident paged again

**Fixed.**

**How it showed.** etcd was put back from a snapshot while the coordinators ran. The webhook was sent `firing` for each incident since.

**The cause.** A claim restates the log from the coordinator's copy, but the notes stay old. The new leader replayed its history on the old note.

**The fix.** The store remembers the term whose claim found a record or a term missing (`Store::mended_in`). On a note from before it, the leader keeps only each alert's last page, and pages again what fires. That no longer rests on 2 s having passed without a leader, so a store that is put back quickly drops no page. The doubt is saved, and outlasts a failover.

**The test.** `a_store_that_is_put_back_pages_no_finished_incident_and_pages_again_what_fires`, `a_wiped_store_takes_no_copy_back_and_the_next_claim_mends_it`, and the randomised test.

**What it cost.** The receiver gets the resolution of each such alert again. An incident that was over before any leader could page it is told only as resolved.

**What is left.** Only the coordinator that mended the store knows that it did. If it is lost before its first note is saved, its successor replays the old one. A write of a note that was given up can still land after a later one. A new leader notices if that put its alerts back, since the other notes are then ahead (`a_write_that_lands_late_and_puts_an_earlier_note_back_pages_no_finished_incident`). If it put only the record of deliveries back, pages are repeated.
