# A restart during a switch took the window from the version that decided

**Fixed.** Found by a tester of a8ed07c0.

**How it showed.** One edit made a rule sum the log again, and a second gave its field more `decimals`. After a clean restart of the site, the earlier version no longer counted 90 failures that the log had. It was UNCERTAIN, and did not page at 110.

**Cause.** The restart filled both versions in one pass. A gap names its field and not the field's form, so the earlier version took the new one's gap for its own.

**Fix.** A fill is for one form of each field, and its gaps of a field concern only the rules that read that form.

**Test.** `a_restart_during_a_switch_leaves_the_deciding_version_what_the_log_has_of_its_field`.

**Cost.** None in that case, since the new version already took a second pass. Where the log has both forms, it is now read twice.
