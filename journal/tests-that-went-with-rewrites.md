# What covers the faults and tests that went with rewrites

Eleven outside reproductions can no longer set themselves up, mostly because the wire changed. Some failing tests were also deleted with the code that they tested.
This page names the test that covers each harm today. They were matched by reading, and the old scripts were not run again.

## The eleven reproductions

| Script | The harm | Test |
|---|---|---|
| `cold_start_calls_unwatched_key_safe` | A key that found room while no coordinator ran is SAFE | `a_key_that_finds_room_while_no_coordinator_runs_is_not_safe` |
| `cut_names_uncounted_batches` | A key's cut names batches that its value lacks | `a_keys_cut_leaves_out_a_site_that_had_no_room_for_it` |
| `liar_fills_queue` | One site's updates take a GiB in the leader's queue | `a_full_inbox_decodes_nothing_between_steps_and_asks_again_for_what_it_has_dropped`, and `a_short_message_cannot_claim_much_memory` |
| `liar_locks_out_its_successor` | A false start keeps the mended site missing | `a_start_in_the_future_does_not_lock_out_the_next_process` |
| `liar_long_key` | A name that is too long is handed to honest sites, which then go missing | There was none. `a_name_that_no_honest_site_could_have_is_neither_stored_nor_passed_on` is new |
| `liar_many_keys` | One site's made-up keys take the room of another's customer | `a_site_that_is_out_of_credit_is_named_and_takes_none_from_the_others`, and `a_site_that_sends_more_statements_than_it_may_is_missing_and_hides_no_crossing` |
| `liar_never_missing` | A site that only announces updates holds every rule at 503 | `a_site_that_announces_large_updates_and_never_sends_them_is_missing_after_ten_seconds`, and `one_site_cannot_fill_the_line_however_many_rules_it_announces_bytes_for` |
| `liar_unnamed` | A site's useless updates keep a rule UNCERTAIN, and nothing names it | `a_site_that_garbles_its_stream_goes_missing`, and `a_report_that_no_honest_site_sends_renews_no_lease` |
| `one_flood_doubts_for_two_minutes` | Every key is in doubt long after a flood | `the_doubt_ends_with_the_flood_although_a_site_had_no_credit_for_34_000_keys` |
| `site_cuts_coordinators_apart` | A relayed message closes the link between coordinators | `what_a_standby_has_decoded_the_leader_can_decode` |
| `site_exhausts_standby_memory` | Decoded reports pile up in a standby | `short_messages_that_decode_to_much_count_as_long_ones_however_many_links_bring_them`, and `a_site_is_not_read_while_a_large_message_of_its_own_waits_in_any_queue` |

## Expected failures that were deleted

Six went with `turns.rs`, at `a616ffd1`. In each, a page ended or came again because input could not be seen.

| The case | Test |
|---|---|
| The older part of a window is no longer known, after one edit or after two | `an_incident_does_not_end_because_the_older_part_of_its_window_is_no_longer_known` |
| The rule is blind | `a_page_does_not_resolve_because_one_site_of_several_renames_a_field` |
| A site takes no records | `a_failing_site_that_refuses_its_input_holds_its_incident` |
| The failures move to a full site | `an_incident_does_not_end_when_its_failures_move_to_a_full_site` |
| An incident ends while a release without stored turns leads | Turns are gone, and so are rollbacks. Without the older release it is `the_next_incident_pages_although_every_site_has_a_gap_and_the_leader_is_replaced` |

Three went with `uncounted.rs`, at `05680e6f`, when sites stopped guessing which fields should come.

| The case | Test |
|---|---|
| A field that only errors have is missed after an incident, or is not missed once it is dropped | `a_rare_field_is_missed_only_in_the_records_that_are_declared_to_have_it` |
| A name that a visitor sends passes for a rename | The same. Sites no longer look at undeclared names |

`tail` stopped tracing edits at `3ac4e8f5`.

| The case | Test |
|---|---|
| New lines are lost after a log has lost its end | `a_log_without_times_is_sent_from_its_start_after_a_break_so_that_no_new_line_is_lost` |
| A rotation loses lines that repeat the old log's | `a_rotation_loses_no_line_however_much_the_new_log_repeats_of_the_old`, and `a_second_round_of_probes_without_times_counts_after_a_rename` |
| Deleting lines doubles others, or loses a new one | `deleting_lines_from_a_log_with_times_loses_and_doubles_nothing` |
| A part of a rotated log is put back | `a_log_that_is_copied_back_slowly_is_not_sent_again` |
| Lines are rewritten or masked | `rewriting_every_line_loses_no_new_one_and_repeats_only_those_of_the_last_time`. That allows the lines of the last timestamp twice |
| A log without times is edited, and sent again | None, since [it still is](bugs/tail-resends-a-rewritten-log.md) |

Two went with the streams of names, at `070a998a`. Both now pass.

| The case | Test |
|---|---|
| Keys that cross at a takeover are in doubt | `keys_that_cross_at_a_takeover_are_never_in_doubt` |
| The leader is cut off amid megabytes of names | `keys_fire_in_time_although_the_leader_is_cut_off_as_it_fetches_megabytes_of_names` |
