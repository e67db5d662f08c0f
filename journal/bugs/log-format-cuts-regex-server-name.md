# A log format that ended in `$server_name` cut a regular expression short

**Fixed.** It came with [the fix for a last variable that took in the rest](log-format-last-variable-takes-the-rest.md), and was in no release. `010f926` does not have it.

Found by a tester who tried to break the fix for a log format's last variable, with real nginx.

**How it showed.** nginx logged the server's name `~^(www|api)[.]example[.]com$`, and `tail` sent `~^(www`. That counted as `other`, so a rule with a limit of 25 stayed SAFE through 100 errors.
In the same way a `$time_iso8601` of `2020-01-01 10:00:00Z` from another server became unreadable, and a number with a space before it became absent with no warning.

**The cause.** A last variable on the list of nginx's words ended at the first space, tab, `,`, `;` or `|`, whatever its value looked like.

**The fix.** A name that begins with `~` ends only at a space or a tab. A time that is not in nginx's form, and a value that begins with a separator, run to the end of the line, as they did before.

**The cost.** Those values take in a further field that the format does not name, as any header does.

**The test.** `a_last_variable_is_not_cut_at_a_separator_of_its_own` fails without the fix.
