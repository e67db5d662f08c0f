# A renamed field resolves pages and leaves rules SAFE

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** Shippers renamed `status` during an incident. Records were accepted and counted for nothing, so a `count`, a `sum` and a ratio by host turned SAFE, and no ticket opened (`renamed_field_is_safe`).

**Cause.** A site noticed only the absence of the fields in `by`.

**Fix.** It follows every declared field (`window/presence.rs`), and reports one that [has gone](../../docs/reference/rules.md#required-fields) just as it reports [records without a key](../blind-rules.md). So there are no new
bytes on the wire, and the rule is blind only if no site still has the field. The site speaks as soon as the field has gone, and not when the window is empty, since a count falls back below its limit before that.

**A wrong guess.** The first version took any run of records without the field for evidence. In the plan `old-key-loses-its-turn-after-a-failover` a site takes two kinds of log, and its rule was blind once the busier kind paused.
Records now count only if they have no declared field that was never seen beside the missing one. Taking two fields that were each in most records for
companions was not enough, as seeds 840040676 and 810003613 showed (`a_pause_in_one_of_two_kinds_of_log_is_no_field_that_has_gone`).

**What is left.** [Some renames still went unnoticed](some-renames-go-unnoticed.md), until sites followed undeclared names too.

**Tests.** In `writer/tests/uncounted.rs`: `a_field_that_records_had_is_missed_once_it_has_gone_and_through_a_restart_long_after`, `a_field_that_seldom_comes_or_comes_in_bursts_is_never_missed` and `a_site_with_no_records_does_not_vouch_for_a_field`.

**Cost.** One pass over each column of a batch. A site whose window has no record with a plain rule's fields says so in the reports that it sends anyway, in a few bytes for each such rule. A site saves checkpoints while a field is gone.

**Review.** The fix was attacked with quiet and idle sites, several kinds of log, takeovers, edits and restarts. These broke, and are fixed:

| What happened | Why, and the fix | Test |
|---|---|---|
| The script itself still failed in 4 of 13 runs | Its page can come after two batches, and a field had to come in three ticks to be usual. One that every record has had now needs only one | `a_field_that_every_record_had_is_missed_although_they_all_came_in_one_batch` |
| On real processes a page resolved 1.5 s before its rule was blind | A quiet site's old records still spoke for the field. They no longer do once its latest records lack it | `old_records_do_not_vouch_for_a_field_that_the_latest_lack` |
| Beside idle sites a rule was SAFE for 20 ms, which resolves its page | Their reports completed the cut and confirmed the blindness at once, and the leader looked at the blindness one step later. It now looks first | `a_page_does_not_resolve_while_idle_sites_have_yet_to_speak` |
| A rename went unnoticed for a day if another kind of log had come first, or in a pause | Those records made the field seem to come and go. Only records of its own kind now do | `a_field_does_not_seem_to_come_and_go_because_another_kind_of_log_comes_first_or_in_between` |
| A pause beside two other kinds of log was taken for a rename | Only the larger kind was set aside | `a_pause_beside_two_other_kinds_of_log_is_no_field_that_has_gone` |
| A rule stayed UNCERTAIN over a window with no record at all | A field is now missed only while the window holds a record that lacks it | `a_field_is_not_missed_once_the_window_holds_no_record_that_lacks_it` |
| After a restart in a long incident, an error's code passed for a usual field | The log had lost the calm records. Such a site now saves checkpoints, which is the cost | `a_restart_in_a_burst_that_is_longer_than_the_log_does_not_make_its_field_a_usual_one` |

With those fixes a plain rule stays blind through a takeover, an edit and a site's restart, both in `a_plain_rule_stays_blind_through_a_takeover_an_edit_and_a_restart` and on real processes.
