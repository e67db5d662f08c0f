# A key can be late just after another rule is edited

**Open** for a very large order that is lost. One of its three cases is traced, and fixed since [the ledger](../ledger.md) also for megabytes of names. The other two were seen only while an edit restated every rule, and were never reproduced. A test shows that an edit now adds no delay in either.
`keys_fire_in_time_although_a_very_large_order_leaves_on_a_link_that_has_just_died` is expected to fail. There was no time to try more.

Found by the outside check in `checks/`.

**How it showed.** The outside check saw it three times. Each time an edit of another rule met a fault, and a key's change was published 1.6 s or more after the tick of its cut. An edit of other rules excuses nothing.

| Run | What else happened | Late by |
|---|---|---|
| `promises.py --trial options-partitions --seed 5103` at 05e9f1e | The leader was cut off from the sites, which it could still reach through the others | 180 ms. Other regions fired on a cut of the same tick 1.8 s sooner |
| `groups.py --seed 5101` at 928f132 | A site was missing | 125 ms, for a partial finding |
| The same | A site had just restarted, and the leader was paused 0.6 s after the edit | 1.1 s |

**Cause of the first.** An order of more than a packet, and a request for a large part, are sent once, and not again for 1.4 s, since a copy would slow a busy link further. Probes leave them out.
If they left on a direct link that had just died, the rule waits that long, although the site is heard through a standby within 0.4 s. It can wait twice: for the names, and then for the query.
The edit is not needed. It makes the case more likely, because sites and leader then name all their keys again. The logs do not list messages, so the match with that run rests on its timing.

A story tried this with 31 failing keys of 120 bytes, at 17 moments for the cut and 9 for the edit. At 8e84f51 they fired after up to 5.35 s if the leader lost all its direct links, and 3.95 s if it lost one. A single key took 2.45 s at most.

**The fix so far.** Since 93da71e7 requests and urgent orders [follow the site](keys-recovery-is-late-after-an-edit-and-a-stall.md), which alone left 4.95 s. Sending both again as soon as a site is heard through a standby, for rules with the 3 s deadline, brought every one of those under 3 s. But a link that is only busy with a long part looks the same,
and a new leader then got 2.1 copies of large streams, which `a_new_leader_gets_large_streams_once_and_misses_no_site_however_slowly_they_come` refuses. Repeating only a part's first request still gave 1.26.
So only parts of up to 12.6 kB are asked for again, which passes both, and the worst was 2.9 s. With that, 300 keys of 130 bytes still took up to 4.05 s.
Those figures are from a draft of that commit, which also repeats no more than 48 KiB of orders in 1.4 s. That is its cost in bytes through the standbys, beside one more copy of each short part.

**The fix for many names.** Four changes brought 400 keys of 130 bytes from 4.35 s to 2.7 s at worst, and 7,000 of them to 3.0 s, over 24 moments of the cut.

- A site answers each request for a part with a first piece of 700 bytes. That comes at once even on a narrow link, so the leader can tell a busy link from a dead one. A part of any length is asked for again if that piece has not come.
- An order that is given up for lost is sent again at once. It had waited 350 ms for the next probe.
- Between coordinators that are at most 25 ms apart, 2 MiB of orders may be repeated in place of 48 KiB. That [jammed narrow lines](repeated-orders-jam-a-narrow-line.md), and now needs a line that has proved fast.
- When a site's part has to come through a standby, the sites that have been quiet for a second are probed. Otherwise the leader found out only after its query that their links were dead too.

The cost is one more message for each request, and one probe of the quiet sites on every route when a lost packet meets an urgent part. A site on a narrow link may be sent a large order twice.

**What is left.** Orders beyond that allowance still wait 1.4 s. The leader cannot tell whether a large order is lost or only slow, and copies for a whole fleet would hold up all else that the standbys relay.

**The other two.** The same story, with 300 keys and a missing site, a lost leader, or a site's restart 2 s before that loss, fired after 2.15, 3.0 and 3.0 s at worst. An edit adds up to 0.4 s there, and no wait of 1.4 s appeared.
A story's nodes take no time to compute, while that run had four rules of 2,000 keys on busy cores, so it may have been that. A site that has yet to link to the new leader did give 4.35 s, but nothing shows that this happened.
Seeds 5103 and 5201 of `groups.py` had no late status.

**Since the ledger.** In both cases an edit had every site name all keys of all rules again, on the one thread that also judged them. Now an edit leaves other rules' streams alone, keys travel as ids, and rules run side by side.
`groups.py --seed 5101` at `b4f5801d`, on four cores that were also compiling, kept all 19,008 deadlines of its groups through 12 edits and 13 faults of nodes. The stories in `edits_during_faults.rs` time 100 keys with and without an edit of another rule, at twelve moments, under the faults of each case. With the edit they never page later, and take 2.3 s at most.
If every monitor is made to begin again at an edit, as it used to, both stories fail, by 0.2 s. Their nodes take no time to compute, so they cannot show that restating cost all of the 1.1 s.

**The tests.** `keys_fire_in_time_whenever_the_leader_is_cut_off_from_the_sites` fails without the repeats, and `many_keys_fire_in_time_although_the_leader_is_cut_off_as_it_fetches_their_names` without the four changes.
`keys_fire_in_time_although_the_leader_is_cut_off_as_it_fetches_megabytes_of_names` passes since the ledger.

**Review.** The probes of quiet sites were measured in backtests of 100 sites and three coordinators. A calm fleet sends as much as before, with no loss and with 1%. With 1,000 calm customers, `for = "0s"` and 1% loss,
a site sends 0.385 messages a second, where it was 0.381. By reading, a hostile site that announces a part and keeps changing its route can have the fleet probed once a second.
