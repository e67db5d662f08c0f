# A rule grouped by a field such as `3ds` never reached Alertmanager

**Fixed.** Its reproduction is `digit_field_never_pages`.

Found by the outside review of `010f926`.

**How it showed.** The rule was accepted and fired, and Alertmanager answered 400.

**The cause.** The field's name became that of a label, which may not start with a digit.

**The fix.** Such a label gets `group_` in front, as one whose name is taken does. Stored rules load as before.

**The test.** `a_group_of_a_field_that_starts_with_a_digit_has_a_label_that_alertmanager_takes`.

**What it cost.** Webhooks get the new name too.

**Review.** The test fails with the fix taken out.
