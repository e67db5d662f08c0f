# A namespace's token removed another team's rules

**Fixed.**

**Found by** the outside review of ff81bee6, with `namespace_token_removes_another_teams_rules`.

**How it showed.** A team applied a file whose last line was a heading for its own namespace, with no line end. The next namespace's rules then belonged to it, and its next edit removed them.

**Cause.** Namespaces are joined as one text, and a heading begins with a line end. The unfinished heading took that, so the next heading became a comment. The token's scope was checked only on the text that it sent.

**Fix.** Joining finishes such a line, for namespaces and for a folder's files. And a limited token's edit is now judged by what it means: `changed_beyond` compares the rules before and after, and any change of another namespace's rule, of a field that such a rule reads, or of the fleet's settings gets 403. The last two were further holes: a token for `default` could change `lease` or `max_age` for every team, against the threat model.

**Test.** `a_file_that_ends_within_a_heading_takes_no_rules_from_the_next` and `a_change_of_the_settings_or_of_what_another_team_reads_is_beyond_a_namespace`.

**Cost.** A token for `default` needs the admin token to change the fleet's settings. The rules are compared once more for each edit by a limited token.

**Considered.** Reading a heading right after another as a heading. That would change what stored configurations mean.
