# A long storm grew each member of etcd by 1 GiB an hour

**Fixed.** Its reproduction is `pages_note_fills_etcds_memory`.

Found by the outside review of `010f926`.

**How it showed.** While 10,000 hosts fired and a few came and went, the leader wrote the whole note of its pages at every beat. etcd keeps its last 100,000 writes in memory.

**The cause.** No page may leave before it is saved, and the only way to save one was to save everything. For the same reason, any page waited for a flood to be encoded and written.

**The fix.** With over 200 alerts and pages, the whole note is a checkpoint that is saved seldom, and the changes since go in a small note (`log.rs`). A rule with over 1,000 changes is left out of that until the next checkpoint, so no other rule waits for it. `deploy/etcd/etcd.env` also has etcd keep 10,000 writes.

**The test.** `what_is_saved_for_a_change_does_not_grow_with_the_storm_around_it`, `another_rules_page_does_not_wait_for_a_flood_to_be_saved`, `the_note_of_an_earlier_release_is_carried_on_from`, and the randomised test.

**What it cost.** A flooding rule's own pages wait up to 1 s longer for every 10,000 alerts and pages held. The store has new notes. An earlier release reads only the checkpoint, so if it takes over in a storm it repeats the pages since.

**What is left.** A flood that never stops, of over 1,000 changes between checkpoints, still has the whole note written at that pace.
