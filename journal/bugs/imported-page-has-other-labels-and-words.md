# An imported page had other labels and words

**Fixed.** Found by a tester of the connectors. Its script is `imported_page_has_other_labels_and_words`.

**How it showed.** It lacked its recording rule's labels, `$value` was a difference, and `$labels.rule` was the alert's name.

**The cause.** Only expressions were translated.

**The fix.** Labels are inherited, and templates name a renamed label by its new name. An `and` that shows `$value` has its first comparison's value while it fires. Where the value cannot be Prometheus's, the annotation is left out and listed.

**The cost.** Those annotations are lost.

**The test** is `a_page_has_the_labels_and_words_that_prometheus_gives_it`, with `an_alert_that_shows_its_value_has_that_of_its_first_comparison`.
