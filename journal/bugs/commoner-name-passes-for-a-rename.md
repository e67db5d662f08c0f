# A commoner name passes for a rename, and made-up names hide one

**Fixed.** Both came with [following undeclared names](some-renames-go-unnoticed.md), and were in no release.

Found by a reviewer who tried to break the fix for [renames that went unnoticed](some-renames-go-unnoticed.md).

**How it showed.** One record in ten had an error's code. The errors ended, and 200 records later a release gave every record a new field. The rule was UNCERTAIN with `no_keys` until that site's next error, whatever the other sites had.
And once a scanner had made up 4,096 names, a site had no room for another, so a rename of a field that a minority of records had left the rule SAFE.

**Cause.** The new name's share was counted from the field's last record, so it rose from nothing through the share that was looked for. A full list of names took no new one.

**Fix.** The share is counted from the name's own first record. A full list forgets its rarer half.

**Tests.** `a_name_that_every_record_gains_soon_after_errors_have_ended_is_no_rename` and `a_rename_is_noticed_after_a_scanner_has_made_up_thousands_of_names`.

**What is left.** Someone who can choose names in a site's records can still [imitate a rename, or hide one](dropped-field-looks-like-ended-errors.md).

**Attacked**, by reading only. A batch with over 512 names, or with more new names than the 16 that are followed, can still hide a rename, as said above. Nothing else was found. No checkpoint of the last release has these counts, so none can be misread.
