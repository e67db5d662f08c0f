# A changed `--config` replaces a site's rules at its next start

**Fixed.**

Found by a tester of the operator's tools, on real processes. `010f926` has it too.

**How it showed.** A fleet had never had an edit. A draft with another `path` was put in a site's `--config`, which should only seed a new node, and the site restarted.
It logged 20 failures without their key before the leader's rules arrived, and that customer stayed SAFE.

**Cause.** A site wrote `rules.toml` only when a leader sent rules, and a leader sends none to a site that already runs the right ones.

**Fix.** A site saves the rules that it runs as soon as it has had a leader. If it has had one and finds no `rules.toml`, as at the start that upgrades it, it goes by the rules in its newest segment and saves those.
A site that has never had a leader still goes by `--config`, so a wrong first file can be mended.

**Cost.** One more file is written, once. Removing `rules.toml` no longer brings back `--config` while the log has a segment.

**Tests.** `a_site_that_has_had_a_leader_keeps_its_first_rules_whatever_config_then_says` and `a_site_whose_earlier_release_saved_no_rules_goes_by_those_of_its_log` fail without the fix.
`a_site_that_has_never_had_a_leader_goes_by_config` is their control.
