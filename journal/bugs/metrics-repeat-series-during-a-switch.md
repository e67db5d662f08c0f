# `/metrics` repeated series during a switch

**Fixed.** Found by the outside review of ff81bee6. Its script is `metrics_repeat_series_during_a_switch`.

**How it showed.** Each of 24 series came twice while two versions of a keyed rule ran.

**Cause.** The leader listed the rounds of the incoming version too, under the same name.

**Fix.** It lists only the version that decides.

**Test.** `a_number_finds_its_group_however_it_is_spelled_and_no_series_comes_twice_in_a_switch`.
