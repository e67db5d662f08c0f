# Rules over fields that some records lack

At 1a9b12ab a record counted for a rule only if it had every field that the rule named. That made three ordinary rules quietly wrong:

| Rule | Traffic | Value | Meant |
|---|---|--:|--:|
| `mean(status >= 500 or upstream_status >= 500)` | half fail with no upstream | 0 | 0.5 |
| `sum(waf == 'block') / count()` | one in 1,000 has `waf` | 1 | 0.001 |
| `mean(referer == '')` | any | 0 | the share without one |

## The options

- **Refuse such a rule**, and name the `default` to add. It is the least code. But a stored rule file must open in every later release, and a refusal would stop a fleet at its upgrade.
- **Three-valued logic**, as in SQL. `false or unknown` is unknown, so a healthy request with no upstream would drop out, and the first rule would read too high.
- **Give the value that was meant.** Chosen. An `or` needs the fields of one side, each total needs only its own fields, and a test for empty text holds of an absent field.

Those rules now have other sums. A checkpoint of format 2 is opened by mapping its sums to the new ones.

`default` is applied when a batch is summed, and not when it is read. The log stays as it came, so an edit of a default can be rebuilt exactly.

`required` replaces the guessing of renames, which looked at undeclared names. A rule file says which records must have a field, so its absence is a fact and no guess.

## Regular expressions

The documents promised RE2, and the code used Rust's `regex` as it is. There `\<` is a word boundary, so it never matched, and `\w` is Unicode, so six of them passed the size limit.
Linking RE2 would need a C++ compiler. The two syntaxes differ in a few escapes only, so those are translated. `\w`, `\d` and `\s` are now ASCII.
