# A repeated `rules apply` silently undid another's edit

**Fixed.** This covers `repeated_apply_undoes_edit`, also with `together`.

Found by the outside review of `010f926`.

**How it showed.** Alice's apply took effect, but its answer was lost. Bob added a rule. Alice's command repeated its call, which removed Bob's rule, and both
commands succeeded. Two applies at the same moment did the same.

**The cause.** `PUT /v1/config` had no precondition, and the client repeated it blindly. `sites label`, `add`, `retire` and `maintenance` were repeated in the same way.

**The fix.** The command sends `If-Match` with the version that it showed the difference from. Every edit also has an `Idempotency-Key`, whose digest is stored with
the edit, so any later leader knows a repeat. Edits of the fleet have no precondition, since each names only what it changes. An edit is also taken only in the term in
which it was worked out.

"`sites label` failed and yet took effect" was seen once and not reproduced. It must happen when every answer is lost for 10 s, and the command now says that the outcome is unknown.

**The test.** `an_edit_that_is_repeated_to_the_next_leader_or_is_of_an_old_version_undoes_no_other`.

**The cost.** Of two applies at once, one fails and must be run again. A coordinator of an earlier release ignores both headers.
